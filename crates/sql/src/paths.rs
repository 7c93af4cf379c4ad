//! `${name}` in a path, which stands for a parameter.

use baton_protocol::params::Params;

/// Each would let a value leave its segment, match other names, or make a stream or another parameter of the path.
const SPECIAL: [char; 8] = ['/', '\\', '*', '?', '[', ']', '{', '}'];

/// The names in a path. One without its closing brace is `None`.
pub(crate) fn names(path: &str) -> impl Iterator<Item = Option<&str>> {
    path.split("${").skip(1).map(|rest| Some(rest.split_once('}')?.0))
}

/// The path with the values of these parameters, or what is wrong with one. Any other name stays as it is written.
pub fn fill_path(path: &str, params: &Params) -> Result<String, String> {
    let mut parts = path.split("${");
    let mut filled = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let Some(((name, value), rest)) =
            part.split_once('}').and_then(|(name, rest)| Some((params.get_key_value(name)?, rest)))
        else {
            filled.extend(["${", part]);
            continue;
        };
        let value = value.to_string();
        let is_special = |it: char| SPECIAL.contains(&it) || it.is_control();
        if matches!(&*value, "" | "." | "..") || value.contains(is_special) || filled.ends_with('{') {
            return Err(format!(
                "the parameter `{name}` cannot be `{value:.60}` in the path {path:.200}: it must be a name, or a part of one, \
                 without any of {}",
                String::from_iter(SPECIAL)
            ));
        }
        filled.extend([&value, rest]);
    }
    Ok(filled)
}
