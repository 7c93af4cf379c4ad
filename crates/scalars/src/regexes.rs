//! Regular expressions, with DuckDB's options and its way past an empty match.

use std::ops::Range;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Int64Type},
};
use datafusion_common::Result;
use regex::{CaptureLocations, Regex, RegexBuilder};

use crate::{
    arguments::{Arguments, Outcome, known, shown},
    function::{Kind::*, Scalar, list_of_texts},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("regexp_extract", &[Text, Text, Integer, Text], |_| DataType::Utf8, extract).optional(2),
    Scalar::new("regexp_extract_all", &[Text, Text, Integer, Text], list_of_texts, extract_all).optional(2),
    Scalar::new("regexp_full_match", &[Text, Text, Text], |_| DataType::Boolean, full_match).optional(1),
    Scalar::new("regexp_split_to_array", &[Text, Text, Text], list_of_texts, split).optional(1),
    Scalar::new("regexp_escape", &[Text], |_| DataType::Utf8, escape).cheap(),
];

struct Pattern(Regex, CaptureLocations);

impl Pattern {
    fn new((written, options): (&str, &str), is_whole: bool) -> Result<Self, String> {
        let pattern = if options.contains('l') { regex::escape(written) } else { written.into() };
        let (mut ignores_case, mut dot_is_any) = (false, false);
        for option in options.chars() {
            match option {
                'c' | 'i' => ignores_case = option == 'i',
                'm' | 'n' | 'p' | 's' => dot_is_any = option == 's',
                'l' => {}
                _ => return Err(format!("has no option '{option}'; the options are c, i, l, m, n, p and s")),
            }
        }
        let build = |pattern: &str| {
            let regex =
                RegexBuilder::new(pattern).case_insensitive(ignores_case).dot_matches_new_line(dot_is_any).build();
            regex.map_err(|cause| {
                let cause = cause.to_string();
                let cause = cause.lines().last().unwrap_or_default().trim_start_matches("error: ");
                format!("has a bad pattern {}: {cause}", shown(written))
            })
        };
        let mut regex = build(&pattern)?;
        if is_whole {
            regex = build(&format!("^(?:{pattern})$"))?;
        }
        let groups = regex.capture_locations();
        Ok(Self(regex, groups))
    }

    /// The first match from `start` on, and the group in it, if that took part.
    fn find(&mut self, text: &str, start: usize, group: usize) -> Option<(Range<usize>, Option<Range<usize>>)> {
        if group == 0 {
            return self.0.find_at(text, start).map(|found| (found.range(), Some(found.range())));
        }
        let found = self.0.captures_read_at(&mut self.1, text, start)?;
        Some((found.range(), self.1.get(group).map(|(start, end)| start..end)))
    }
}

fn keys<'a>(arguments: &'a Arguments, options_at: usize) -> impl Fn(usize) -> Option<(&'a str, &'a str)> {
    let (patterns, options) = (arguments[1].texts(), arguments.texts_or(options_at, ""));
    move |row| patterns(row).zip(options(row))
}

fn groups(arguments: &Arguments) -> impl Fn(usize) -> Outcome<usize> {
    let groups = arguments.all.get(2).map(|it| it.values::<Int64Type>());
    move |row| match known!(groups.map_or(Some(0), |it| it(row))) {
        group @ 0.. => Ok(Some(group as usize)),
        group => Err(format!("has no group {group}")),
    }
}

/// Without a match it gives an empty text.
fn extract(arguments: &Arguments) -> Result<ArrayRef> {
    let (texts, groups) = (arguments[0].texts(), groups(arguments));
    let mut patterns = arguments.patterns(&[1, 3], keys(arguments, 3), |key| Pattern::new(key, false))?;
    arguments.texts(|row, result| {
        let (text, group) = (known!(texts(row)), known!(groups(row)?));
        if let Some((_, Some(part))) = known!(patterns.of(row)?).find(text, 0, group) {
            result.push_str(&text[part]);
        }
        Ok(Some(()))
    })
}

fn extract_all(arguments: &Arguments) -> Result<ArrayRef> {
    let (texts, groups) = (arguments[0].texts(), groups(arguments));
    let mut patterns = arguments.patterns(&[1, 3], keys(arguments, 3), |key| Pattern::new(key, false))?;
    arguments.lists(|row, items| {
        let (text, group, mut start) = (known!(texts(row)), known!(groups(row)?), 0);
        let pattern = known!(patterns.of(row)?);
        while let Some((found, part)) = pattern.find(text, start, group) {
            if group >= pattern.1.len() {
                return Err(format!("has no group {group} in its pattern"));
            }
            items.append_option(part.map(|part| &text[part]));
            match found.end {
                end if end > start => start = end,
                end if end < text.len() => start = text.ceil_char_boundary(end + 1),
                _ => break,
            }
        }
        Ok(Some(()))
    })
}

fn full_match(arguments: &Arguments) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    let mut patterns = arguments.patterns(&[1, 2], keys(arguments, 2), |key| Pattern::new(key, true))?;
    arguments.flags(|row| {
        let text = known!(texts(row));
        Ok(patterns.of(row)?.map(|pattern| pattern.0.is_match(text)))
    })
}

fn split(arguments: &Arguments) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    let mut patterns = arguments.patterns(&[1, 2], keys(arguments, 2), |key| Pattern::new(key, false))?;
    arguments.lists(|row, items| {
        let mut rest = known!(texts(row));
        let pattern = patterns.of(row)?;
        if rest.is_empty() && pattern.as_ref().is_some_and(|it| it.0.as_str().is_empty()) {
            return Ok(Some(()));
        }
        while let Some(found) = pattern.as_ref().filter(|_| !rest.is_empty()).and_then(|it| it.0.find(rest)) {
            let cut =
                if found.end() == 0 { rest.ceil_char_boundary(1)..rest.ceil_char_boundary(1) } else { found.range() };
            if found.end() == 0 && cut.end == rest.len() {
                break;
            }
            items.append_value(&rest[..cut.start]);
            rest = &rest[cut.end..];
        }
        items.append_value(rest);
        Ok(Some(()))
    })
}

fn escape(arguments: &Arguments) -> Result<ArrayRef> {
    let texts = arguments[0].texts();
    arguments.texts(|row, result| {
        for letter in known!(texts(row)).chars() {
            // Here `\<` and `\>` would be the edges of a word.
            let is_plain = !letter.is_ascii() || letter.is_ascii_alphanumeric() || "_<>".contains(letter);
            result.extend((!is_plain).then_some('\\').into_iter().chain([letter]));
        }
        Ok(Some(()))
    })
}
