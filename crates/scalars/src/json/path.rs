//! Paths into a document: `$.a.b[0]`, `/a/b/0`, one key, or one index.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::arguments::shown;

/// Each step reads the value that it is taken in, so this bounds the passes over a document.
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
        let document = document.trim_matches([' ', '\t', '\n', '\r']);
        if self.0.is_empty() || !document.starts_with(['{', '[']) {
            serde_json::from_str::<IgnoredAny>(document)?;
        }
        found.push(document);
        for step in &self.0 {
            let parents = found.len();
            for parent in 0..parents {
                let (before, mut place) = (found.len(), 0);
                children(found[parent], |own, child| {
                    let is_wanted = match (step, own) {
                        (Step::Child { key, .. }, Some(own)) => key.as_deref() == Some(own) && found.len() == before,
                        (Step::Child { index, .. }, None) => index.is_some_and(|index| index < 0 || index == place),
                        (Step::EveryValue, _) => own.is_some(),
                        (Step::EveryItem, _) => own.is_none(),
                    };
                    found.extend(is_wanted.then_some(child));
                    place += 1;
                })?;
                if let Step::Child { index: Some(index @ ..0), .. } = *step {
                    let item = found[before..].iter().nth_back((-1 - index) as usize).copied();
                    found.truncate(before);
                    found.extend(item);
                }
            }
            found.drain(..parents);
        }
        Ok(())
    }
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
pub(super) fn children<'a>(value: &'a str, each: impl FnMut(Option<&str>, &'a str)) -> serde_json::Result<()> {
    if !value.starts_with(['{', '[']) {
        return Ok(());
    }
    let mut reader = serde_json::Deserializer::from_str(value);
    reader.deserialize_any(Children(each))?;
    reader.end()
}

struct Children<F>(F);

#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a, F: FnMut(Option<&str>, &'a str)> Visitor<'a> for Children<F> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object or an array")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut entries: A) -> Result<(), A::Error> {
        while let Some((Name(key), value)) = entries.next_entry::<_, &RawValue>()? {
            self.0(Some(&key), value.get());
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut items: A) -> Result<(), A::Error> {
        while let Some(item) = items.next_element::<&RawValue>()? {
            self.0(None, item.get());
        }
        Ok(())
    }
}
