//! The options that limit a run, which `baton worker` and `baton up` share.

use std::time::Duration;

use baton_protocol::quota::Quota;
use serde::{Deserialize, Serialize};

use crate::args::{parse_seconds, parse_size};

/// What an option is given to say that there is no limit, and what stands for that.
const NONE: &str = "none";
const UNLIMITED: u64 = u64::MAX;

/// An option that was left out is `None`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
pub struct QuotaArgs {
    // Both limits are off by default. They keep a mistaken loop from holding memory and filling the disks, a gain that
    // was not measured. They are off as a limit is a guess that only the operator can make, and a stream may rightly
    // run for months. Turn them on where analysts share a fleet. See journal/quotas.md.
    /// Pause a run that has been running for longer than this, such as 90s, 30m or 2h [default: none]
    #[arg(long = "max-run-time", value_name = "TIME", value_parser = parse_time_limit)]
    max_run_seconds: Option<u64>,
    /// Pause a run whose saved output is larger than this [default: none]
    #[arg(long = "max-run-output", value_name = "SIZE", value_parser = parse_size_limit)]
    max_run_output_bytes: Option<u64>,
}

impl QuotaArgs {
    pub fn quota(self) -> Quota {
        let limit = |option: Option<u64>| option.filter(|&value| value != UNLIMITED);
        Quota {
            time: limit(self.max_run_seconds).map(Duration::from_secs),
            output_bytes: limit(self.max_run_output_bytes),
        }
    }

    /// These options, with those of `earlier` in place of any that were left out.
    pub fn or(self, earlier: Self) -> Self {
        Self {
            max_run_seconds: self.max_run_seconds.or(earlier.max_run_seconds),
            max_run_output_bytes: self.max_run_output_bytes.or(earlier.max_run_output_bytes),
        }
    }

    /// The same limits, for a worker's command line.
    pub fn arguments(self) -> impl Iterator<Item = String> {
        let Quota { time, output_bytes } = self.quota();
        let time = time.map(|time| format!("--max-run-time={}s", time.as_secs()));
        time.into_iter().chain(output_bytes.map(|bytes| format!("--max-run-output={bytes}")))
    }
}

fn parse_size_limit(text: &str) -> Result<u64, String> {
    if text == NONE { Ok(UNLIMITED) } else { parse_size(text) }
}

fn parse_time_limit(text: &str) -> Result<u64, String> {
    let seconds = if text == NONE { Some(UNLIMITED) } else { parse_seconds(text).ok() };
    seconds.ok_or("give a time such as 90s, 30m, 2h or 1d, or `none`".into())
}

#[test]
fn times() {
    assert_eq!(["7200s", "120m", "2h"].map(parse_time_limit), [const { Ok(7200) }; 3]);
    assert!(["", "10", "0s", "-1h", "1.5h", "2 weeks"].iter().all(|text| parse_time_limit(text).is_err()));
}
