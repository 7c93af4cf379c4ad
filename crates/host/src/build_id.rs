//! Tells this program from every other build of it.

use std::sync::LazyLock;

use baton_digest::Digest;

/// The digest of the build id that the linker has put into the program. Without one it is a random number, so that a
/// process then trusts nothing that an earlier one has left.
pub(crate) fn build_id() -> u128 {
    static ID: LazyLock<u128> = LazyLock::new(|| {
        note_segments().into_iter().find_map(find_build_id).map_or_else(rand::random, |id| Digest::of(id).0)
    });
    *ID
}

/// An ELF note is the length of its name, the length of its value, its type, and then the name and the value.
fn find_build_id(mut notes: &[u8]) -> Option<&[u8]> {
    const NT_GNU_BUILD_ID: usize = 3;
    loop {
        let mut word = || Some(u32::from_ne_bytes(notes.split_off(..4)?.try_into().ok()?) as usize);
        let (name_bytes, value_bytes, kind) = (word()?, word()?, word()?);
        let name = notes.split_off(..name_bytes.next_multiple_of(4))?;
        let value = notes.split_off(..value_bytes.next_multiple_of(4))?;
        if (kind, name) == (NT_GNU_BUILD_ID, b"GNU\0") {
            return Some(value);
        }
    }
}

fn note_segments() -> Vec<&'static [u8]> {
    let mut found = Vec::new();
    #[cfg(target_os = "linux")]
    {
        unsafe extern "C" fn collect(
            object: *mut libc::dl_phdr_info,
            _: usize,
            found: *mut libc::c_void,
        ) -> libc::c_int {
            // SAFETY: the loader describes the program, whose notes are mapped for as long as it runs. `found` is the
            // vector that is passed below.
            unsafe {
                let (object, found) = (&*object, &mut *found.cast::<Vec<&'static [u8]>>());
                let segments = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
                for segment in segments.iter().filter(|segment| segment.p_type == libc::PT_NOTE) {
                    let start = (object.dlpi_addr + segment.p_vaddr) as *const u8;
                    found.push(std::slice::from_raw_parts(start, segment.p_filesz as usize));
                }
            }
            // The program itself comes first.
            1
        }
        // SAFETY: the callback has the type that is asked for, and `found` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(collect), (&raw mut found).cast()) };
    }
    found
}
