//! Where a bucket is, and who asks for it, as this process's `AWS_*` variables and its profile say.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use url::Url;

use super::{
    credentials::{Chain, profiles},
    wait,
};
use crate::{InputError, error::Result};

const DEFAULT_REGION: &str = "us-east-1";

/// One that is empty counts as unset.
pub(super) fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.trim().is_empty())
}

pub(super) fn builder(bucket: &str) -> Result<AmazonS3Builder> {
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok().filter(|it| it.starts_with("AWS_")));
    let settings = names.filter_map(|name| Some((name.to_ascii_lowercase().parse().ok()?, variable(&name)?)));
    let mut builder = settings.fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value));
    let get = |keys: &[Key]| keys.iter().find_map(|key| builder.get_config_value(key));
    let (mut endpoint, region) = (get(&[Key::S3Endpoint, Key::Endpoint]), get(&[Key::Region]));
    let is_in_host = get(&[Key::VirtualHostedStyleRequest]).is_some_and(|it| is_true(&it));
    if get(&[Key::AccessKeyId, Key::SecretAccessKey]).is_none() {
        let profiles = wait(profiles()).map_err(|error| InputError::denied(bucket, error))?;
        endpoint = endpoint.or(profiles.get("endpoint_url").map(Into::into));
        let region = region.unwrap_or_else(|| profiles.get("region").unwrap_or(DEFAULT_REGION).into());
        builder = builder.with_region(&region).with_credentials(Arc::new(Chain { region }));
    }
    if let Some(endpoint) = endpoint {
        let endpoint = if is_in_host { with_bucket_in_host(&endpoint, bucket)? } else { endpoint };
        builder = builder.with_config(Key::S3Endpoint, endpoint);
    }
    Ok(builder.with_bucket_name(bucket))
}

/// As `object_store` reads a switch.
pub(super) fn is_true(value: &str) -> bool {
    ["true", "1", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str())
}

/// `object_store` takes such an endpoint for the bucket's own, and would name the bucket nowhere.
fn with_bucket_in_host(endpoint: &str, bucket: &str) -> Result<String> {
    let named = || {
        let (mut url, prefix) = (Url::parse(endpoint).ok()?, format!("{bucket}."));
        let host = url.domain().map(|host| format!("{prefix}{}", host.strip_prefix(&prefix).unwrap_or(host)))?;
        url.set_host(Some(&host)).ok()?;
        (url.domain() == Some(&host)).then(|| url.as_str().trim_end_matches('/').into())
    };
    let cause = "its name cannot be put before the host of AWS_ENDPOINT; unset AWS_VIRTUAL_HOSTED_STYLE_REQUEST";
    named().ok_or_else(|| InputError::denied(bucket, cause))
}
