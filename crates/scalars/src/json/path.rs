//! Paths into a document: `$.a.b[0]`, `/a/b/0`, one key, or one index.

use super::scanner::{Scanner, scan};
use crate::arguments::shown;

/// A step that counts from the end reads its value twice, so this bounds the passes over a document.
const MOST_STEPS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Key<'a> {
    Written(&'a str),
    Index(i64),
}

/// It takes the children of an object, or those of an array, or either.
enum Step {
    Child {
        key: Option<String>,
        /// A negative one counts from the end.
        index: Option<i64>,
    },
    EveryValue,
    EveryItem,
}

pub(super) struct Path(Vec<Step>);

/// One path for two that are taken in turn, if they are short and plain. A number is an index.
pub fn joined_path(paths: [Result<&str, u32>; 2]) -> Option<String> {
    let part = |path| match path {
        Err(index) => Some(format!("[{index}]")),
        Ok("") => None,
        Ok(path) if let Some(rest) = str::strip_prefix(path, '$') => {
            Path::new(Key::Written(path), false).ok().map(|_| rest.to_owned())
        }
        Ok(key) => (!key.starts_with('/') && !key.contains('"')).then(|| format!(".\"{key}\"")),
    };
    Some(format!("${}{}", part(paths[0])?, part(paths[1])?)).filter(|it| it.len() <= 2 * MOST_STEPS)
}

/// Whether a path finds a list of values.
pub fn has_wildcard(path: &str) -> bool {
    Path::new(Key::Written(path), true).is_ok_and(|path| path.has_wildcard())
}

impl Path {
    pub fn new(key: Key, takes_many: bool) -> Result<Self, String> {
        let written = match key {
            Key::Index(index) => return Ok(Self(vec![Step::Child { key: None, index: Some(index) }])),
            Key::Written(written) => written,
        };
        let steps = if let Some(rest) = written.strip_prefix('$') {
            steps(rest)
        } else if let Some(rest) = written.strip_prefix('/') {
            let step = |part: &str| Step::Child {
                key: Some(part.replace("~1", "/").replace("~0", "~")),
                index: part.parse::<u32>().ok().map(i64::from),
            };
            Some(rest.split('/').map(step).collect())
        } else {
            Some(Vec::from_iter((!written.is_empty()).then(|| Step::Child { key: Some(written.into()), index: None })))
        };
        match steps.filter(|steps| steps.len() <= MOST_STEPS).map(Self) {
            Some(path) if takes_many || !path.has_wildcard() => Ok(path),
            Some(_) => Err("cannot take a `*` in this path; `->` and `->>` take one in a constant".into()),
            None => Err(format!("cannot read the path {}; write one such as '$.parts[0].name'", shown(written))),
        }
    }

    fn has_wildcard(&self) -> bool {
        self.0.iter().any(|step| !matches!(step, Step::Child { .. }))
    }

    /// It fails if any part of the document is malformed.
    pub fn find<'a>(&self, document: &'a str, found: &mut Vec<&'a str>) -> serde_json::Result<()> {
        scan(document, |scanner| follow(scanner, &self.0, found))
    }
}

fn follow<'a>(scanner: &mut Scanner<'a>, steps: &[Step], found: &mut Vec<&'a str>) -> Option<()> {
    let Some((step, rest)) = steps.split_first() else { return scanner.value().map(|value| found.push(value)) };
    let mut place = 0;
    if let Step::Child { index: Some(..0), .. } = step {
        scanner.clone().children(|item, _| item.value().map(|_| place -= 1))?;
    }
    let mut is_first = true;
    scanner.children(|child, own| {
        let is_wanted = match (step, own) {
            (Step::Child { key, .. }, Some(own)) => key.as_deref() == Some(own) && std::mem::take(&mut is_first),
            (Step::Child { index, .. }, None) => *index == Some(place),
            (Step::EveryValue, _) => own.is_some(),
            (Step::EveryItem, _) => own.is_none(),
        };
        place += 1;
        if is_wanted { follow(child, rest, found) } else { child.value().map(drop) }
    })
}

fn steps(mut rest: &str) -> Option<Vec<Step>> {
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let part;
        steps.push(if let Some(after) = rest.strip_prefix(".\"") {
            (part, rest) = after.split_once('"')?;
            Step::Child { key: Some(part.into()), index: None }
        } else if let Some(after) = rest.strip_prefix('.') {
            (part, rest) = after.split_at(after.find(['.', '[']).unwrap_or(after.len()));
            match part {
                "" | "**" => return None,
                "*" => Step::EveryValue,
                _ => Step::Child { key: Some(part.into()), index: None },
            }
        } else {
            (part, rest) = rest.strip_prefix('[')?.split_once(']')?;
            let index = if part.starts_with("#-") { &part[1..] } else { part };
            if part == "*" { Step::EveryItem } else { Step::Child { key: None, index: Some(index.parse().ok()?) } }
        });
    }
    Some(steps)
}

/// Gives `each` the keys and values of an object, or the items of an array. Other values have no children.
pub(super) fn children<'a>(value: &'a str, mut each: impl FnMut(Option<&str>, &'a str)) -> serde_json::Result<()> {
    if value.is_empty() {
        return Ok(());
    }
    scan(value, |scanner| scanner.children(|child, key| child.value().map(|child| each(key, child))))
}
