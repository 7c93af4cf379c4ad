//! The modules stand in one direction, which the compiler does not check inside a crate.

use std::{fs, path::Path};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

#[test]
fn a_module_uses_only_those_above_it_in_the_crates_table() {
    let root = fs::read_to_string(Path::new(SOURCE).join("lib.rs")).unwrap();
    let modules: Vec<_> = root.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()).collect();
    assert!(modules.len() > 1, "the table is gone");
    for (place, module) in modules.iter().enumerate() {
        let used = names_from_the_crate(&code_of(module));
        for later in &modules[place + 1..] {
            let exports = root.split(';').filter_map(|item| item.trim().strip_prefix(&format!("pub use {later}::")));
            for name in exports.flat_map(words).chain([*later]) {
                assert!(!used.iter().any(|used| used == name), "`{module}` uses `{name}`, of `{later}`");
            }
        }
    }
}

/// All files of a module, without their comments.
fn code_of(module: &str) -> String {
    let path = Path::new(SOURCE).join(module);
    let files = match fs::read_dir(&path) {
        Ok(entries) => entries.map(|entry| entry.unwrap().path()).collect(),
        Err(_) => vec![path.with_extension("rs")],
    };
    let text: String = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// The words of each `use crate::...`, and the first word of any other path from `crate`.
fn names_from_the_crate(code: &str) -> Vec<String> {
    let imported = code.split("use crate::").skip(1).flat_map(|rest| words(rest.split(';').next().unwrap()));
    let named = code.split("crate::").skip(1).filter_map(|rest| words(rest).next());
    imported.chain(named).map(String::from).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
}
