//! Which of a store's refusals pass by themselves, and what to do about the others.
//!
//! `object_store` tries again after 408, 429 and 5xx. But S3 and its like also answer 400, 409 or a redirect for what
//! passes, and only the code in the answer tells. The codes here are those after which AWS's own clients try again.

use std::fmt;

const PASSING_CODES: [&str; 9] = [
    "BandwidthLimitExceeded",
    "LimitExceededException",
    "OperationAborted",
    "PriorRequestNotComplete",
    "ProvisionedThroughputExceededException",
    "RequestLimitExceeded",
    "SlowDown",
    "TooManyRequestsException",
    "TransactionInProgressException",
];

/// An answer that is no success.
#[derive(Debug, thiserror::Error)]
pub(super) struct Refusal {
    pub status: u16,
    /// Such as `AccessDenied`. The answer to a `HEAD` has none.
    pub code: String,
    /// Where the store says that the bucket is.
    pub region: Option<String>,
}

impl Refusal {
    /// Whether the same request may succeed in a moment.
    pub fn passes(&self) -> bool {
        let Self { status, code, .. } = self;
        matches!(status, 302 | 307 | 408 | 429 | 500 | 502..)
            || PASSING_CODES.contains(&code.trim_start_matches("KMS."))
            || code.contains("Throttl")
            || code.starts_with("RequestTimeout")
    }

    /// Whether the store says that it is asked for too much.
    pub fn is_throttling(&self) -> bool {
        self.status == 429 || self.code == "SlowDown" || self.code.contains("Throttl")
    }

    /// Whether it may pass, although it is taken to last if it does not within a few tries.
    pub fn is_worth_a_retry(&self) -> bool {
        self.passes() || (matches!(self.status, 400 | 409) && self.code.is_empty())
    }

    /// Whether the request has gone to another region than the bucket's.
    pub fn is_misdirected(&self) -> bool {
        matches!(self.status, 301 | 308)
            || matches!(&*self.code, "AuthorizationHeaderMalformed" | "IllegalLocationConstraintException")
    }

    /// For one that lasts.
    pub fn advice(&self) -> String {
        if self.is_misdirected() {
            let region = self.region.as_deref().unwrap_or("the bucket's region");
            return format!("set the workers' AWS_REGION to {region}, and check their other AWS_* variables");
        }
        match &*self.code {
            "InvalidObjectState" => "the object is archived, so restore it first",
            "RequestTimeTooSkewed" => "set the workers' clocks",
            "ExpiredToken" | "TokenRefreshRequired" => "give the workers new credentials",
            code if code.starts_with("KMS.") => {
                "check that the object's KMS key is enabled, and that the workers may use it"
            }
            _ if matches!(self.status, 405 | 501) => "check that the workers' AWS_ENDPOINT speaks the protocol of S3",
            _ => "check the AWS_* variables of the workers",
        }
        .into()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("it answered {} {}", self.status, self.code).trim_end())
    }
}
