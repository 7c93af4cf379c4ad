//! Texts that have a size, such as `9 days 02:00:00`, `9.00 CR`, `'9` and `2026-9`. Only their order as texts may be wrong.

use super::{
    dates::{is_year, time_of_day},
    looks::is_number,
    numbers::is_digits,
};

/// What a column's texts show of that.
#[derive(Clone, Default)]
pub(super) struct Measures {
    count: u64,
    others: u64,
    /// As a set of bits: how many digits their numbers begin with. A sign counts as none.
    lengths: u64,
    /// Whether a later batch may well have longer ones.
    may_grow: bool,
    /// Whether another text is one word with a digit. Beside `2026-13`, `2026-9` is a claim's number.
    has_code: bool,
}

impl Measures {
    pub fn observe(&mut self, text: &str) {
        match measure(text) {
            Some((digits, may_grow)) => {
                self.merge(Self { count: 1, lengths: 1 << digits.min(63), may_grow, ..Self::default() });
            }
            None if text.is_empty() || time_of_day(text).is_some() || is_number(text) => {}
            None => {
                self.others += 1;
                self.has_code |= text.contains(char::is_numeric) && !text.contains(' ');
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.others += other.others;
        self.lengths |= other.lengths;
        self.may_grow |= other.may_grow;
        self.has_code |= other.has_code;
    }

    pub fn are_most(&self) -> bool {
        self.count > self.others && !self.has_code
    }

    pub fn may_be_misordered(&self, is_stream: bool) -> bool {
        self.are_most() && (!self.lengths.is_power_of_two() || self.lengths == 1 || (is_stream && self.may_grow))
    }
}

/// How many digits its number begins with, and whether those of its kind tend to get more.
fn measure(text: &str) -> Option<(usize, bool)> {
    let digits = |number: &str| number.bytes().take_while(u8::is_ascii_digit).count();
    let is_plain = |it: &str| is_number(it.trim_start_matches('-')) && !(it.starts_with('0') && digits(it) > 1);
    if let Some(number) = text.strip_prefix('\'') {
        return is_plain(number).then(|| (digits(number), false));
    }
    if let Some(amount) = ["CR", "DR", "Cr", "Dr"].iter().find_map(|side| text.strip_suffix(side)) {
        return (is_number(amount.trim_end()) && !is_digits(amount)).then_some((0, true));
    }
    if let Some((days, time)) = text.split_once(" day") {
        let time = time.trim_start_matches(['s', ',', ' ', '+']);
        return (is_plain(days) && time_of_day(time).is_some()).then(|| (digits(days), true));
    }
    let (_, part) = text.split_once(['-', '/']).filter(|(year, _)| is_year(year))?;
    let (part, most) = part.strip_prefix('W').map_or((part, 12), |week| (week, 53));
    (is_plain(part) && part.parse().is_ok_and(|it: u8| (1..=most).contains(&it)))
        .then_some((part.len(), part.len() == 1))
}
