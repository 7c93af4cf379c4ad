//! Tells a record that is dated ahead from one that follows a quiet spell. The first ends no batch, as all that is behind
//! it in its partition would wait for its time.
//!
//! Its neighbours prove nothing, as they may have come late. See journal/kafka.md for why no rule can do without the clock.

pub(super) const HOUR_MS: i64 = 60 * 60 * 1000;
/// A date that is no further ahead of our clock may be true.
const SKEW_MS: i64 = HOUR_MS / 2;

/// `reached_ms` is when a run that is never held up cuts the batch: at its end, or at the submission if that is later.
///
/// The clock only spares what may have come since then with a true date. It has no say in a cut that is up to half an hour late.
pub(super) fn is_dated_ahead(timestamp_ms: i64, reached_ms: i64, now_ms: i64) -> bool {
    timestamp_ms > reached_ms.saturating_add(HOUR_MS).max(now_ms + SKEW_MS)
}
