//! The contents of a checkpoint's file until it is written. They share the states in them, which can be a large part of a
//! worker's memory.

use baton_protocol::Digest;
use bytes::Bytes;

#[derive(Clone, Default)]
pub(crate) struct Contents(Vec<Bytes>);

impl Contents {
    /// The same bytes as `parts`, in files of `file_bytes`. The last may be shorter.
    pub fn cut(parts: Vec<Bytes>, file_bytes: usize) -> Vec<Self> {
        let (mut files, mut room) = (vec![Self::default()], file_bytes);
        for mut part in parts {
            while !part.is_empty() {
                if room == 0 {
                    files.push(Self::default());
                    room = file_bytes;
                }
                let piece = part.split_to(room.min(part.len()));
                room -= piece.len();
                files.last_mut().expect("it begins with one").0.push(piece);
            }
        }
        files
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    pub fn digest(&self) -> Digest {
        Digest::of_joined(&self.0)
    }

    /// How much [`Contents::join`] copies.
    pub fn bytes_to_join(&self) -> usize {
        if self.0.len() == 1 { 0 } else { self.bytes() }
    }

    pub fn join(&self) -> Bytes {
        match &self.0[..] {
            [whole] => whole.clone(),
            pieces => pieces.concat().into(),
        }
    }
}

impl From<Bytes> for Contents {
    fn from(whole: Bytes) -> Self {
        Self(vec![whole])
    }
}

#[test]
fn files_that_share_their_states_are_those_of_the_plain_encoding() {
    use baton_protocol::stored;

    let states = [Bytes::from(vec![1; 1000]), Bytes::from(vec![2; 333])];
    let pending = vec![states.to_vec(), states.to_vec()];
    let whole = stored::encode(&pending);
    for file_bytes in [1, 100, 1001, whole.len(), 10_000] {
        let files = Contents::cut(stored::encode_sharing(&pending, &states), file_bytes);
        assert!(files.iter().map(Contents::join).eq(whole.chunks(file_bytes)));
        assert!(files.iter().map(Contents::digest).eq(whole.chunks(file_bytes).map(Digest::of)));
        assert!(files.iter().flat_map(|file| &file.0).any(|piece| piece.as_ptr() == states[0].as_ptr()));
    }
}
