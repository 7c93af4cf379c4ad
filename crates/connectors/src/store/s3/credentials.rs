//! The credentials of a process that has no keys in its variables. AWS's library finds them, and they are kept here.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use aws_config::{
    Region,
    default_provider::credentials::DefaultCredentialsChain,
    imds,
    profile::{self, ProfileFileCredentialsProvider, ProfileSet},
    provider_config::ProviderConfig,
};
use aws_credential_types::{
    Credentials,
    provider::{ProvideCredentials, error::CredentialsError},
};
use object_store::{CredentialProvider, aws::AwsCredential};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use super::{first_cause, settings::variable};

/// Those without an expiry are looked up so often, as their file may be replaced.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
/// All requests share one outcome for at least so long, also if it is a failure.
const LEAST_INTERVAL: Duration = Duration::from_secs(1);
const LOAD_TIMEOUT: Duration = Duration::from_secs(15);

/// The last outcome, and when it is due to be renewed.
static LOADED: Mutex<Option<(Result<Credentials, NoCredentials>, Instant)>> = Mutex::const_new(None);

#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum NoCredentials {
    #[error(
        "there are no credentials for S3; give the workers AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, an AWS_PROFILE or a \
         role, or for a public bucket AWS_SKIP_SIGNATURE=true"
    )]
    Absent,
    #[error("the AWS profile `{name}` gives no credentials: {cause}")]
    Profile { name: String, cause: String },
    #[error("the credentials for S3 cannot be loaded: {0}")]
    Failed(String),
    #[error("the provider of the credentials for S3 does not answer")]
    TimedOut,
}

#[derive(Debug)]
pub(super) struct Chain {
    /// That of STS.
    pub region: String,
}

#[async_trait]
impl CredentialProvider for Chain {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let found =
            self.current().await.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(Arc::new(AwsCredential {
            key_id: found.access_key_id().into(),
            secret_key: found.secret_access_key().into(),
            token: found.session_token().map(Into::into),
        }))
    }
}

impl Chain {
    /// They are renewed after half of the time that they have left, so a provider that is down gets several more tries.
    async fn current(&self) -> Result<Credentials, NoCredentials> {
        let mut loaded = LOADED.lock().await;
        let old = match &*loaded {
            Some((outcome, due)) if Instant::now() < *due => return outcome.clone(),
            old => old.as_ref().and_then(|(outcome, _)| outcome.clone().ok()),
        };
        let time_left = |it: &Credentials| Some(it.expiry()?.duration_since(SystemTime::now()).unwrap_or_default());
        let outcome = timeout(LOAD_TIMEOUT, self.load()).await.unwrap_or(Err(NoCredentials::TimedOut));
        let outcome = outcome.or_else(|error| old.filter(|old| time_left(old) > Some(Duration::ZERO)).ok_or(error));
        let interval = outcome.as_ref().map_or(Duration::ZERO, |it| time_left(it).map_or(RELOAD_INTERVAL, |it| it / 2));
        *loaded = Some((outcome.clone(), Instant::now() + interval.max(LEAST_INTERVAL)));
        outcome
    }

    async fn load(&self) -> Result<Credentials, NoCredentials> {
        let (region, profiles) = (Region::new(self.region.clone()), profiles().await?);
        let (config, name) =
            (ProviderConfig::without_region().with_region(Some(region.clone())), profiles.selected_profile());
        // The chain passes over a profile that is missing, or whose role's source is, and would then give the machine's role.
        if profiles.get_profile(name).map_or(name != "default", |profile| profile.get("role_arn").is_some()) {
            let provider = ProfileFileCredentialsProvider::builder().configure(&config).profile_name(name).build();
            let failure = |error| NoCredentials::Profile { name: name.into(), cause: describe(&error) };
            return provider.provide_credentials().await.map_err(failure);
        }
        let mut chain = DefaultCredentialsChain::builder().configure(config).region(region).profile_name(name);
        // This is `object_store`'s name for it.
        if let Some(endpoint) = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT").or(variable("AWS_METADATA_ENDPOINT")) {
            let client = imds::Client::builder().endpoint(endpoint);
            chain = chain.imds_client(client.map_err(|error| NoCredentials::Failed(describe(&*error)))?.build());
        }
        chain.build().await.provide_credentials().await.map_err(|error| match error {
            CredentialsError::CredentialsNotLoaded(_) => NoCredentials::Absent,
            _ => NoCredentials::Failed(describe(&error)),
        })
    }
}

/// Those in `~/.aws`, or in the files that the variables name.
pub(super) async fn profiles() -> Result<ProfileSet, NoCredentials> {
    let name = variable("AWS_PROFILE").unwrap_or_else(|| "default".into());
    let loaded = profile::load(&Default::default(), &Default::default(), &Default::default(), Some(name.into())).await;
    loaded.map_err(|error| NoCredentials::Failed(describe(&error)))
}

fn describe(error: &(dyn std::error::Error + 'static)) -> String {
    Vec::from_iter(first_cause(error).to_string().split_whitespace()).join(" ")
}
