//! Accepting one run for each combination of some parameters' values. The inputs are fixed once, for all of them.

use baton_protocol::{
    Digest,
    experiments::{Sweep, SweptRun},
    orders::Quote,
    view::{Refusal, Submit},
};
use baton_submission::Basis;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Worker, forks::Checked, runs::check_owner, unavailable};

const RUNS_AT_ONCE: usize = 4;

impl Worker {
    /// Returns once every run is durable. None begins unless all pass their checks, and a repeated request adds those that
    /// are lacking. `confined_to` is as in [`crate::Terms::owner`].
    pub async fn sweep(&self, sweep: Sweep, confined_to: Option<&str>) -> Result<Vec<SweptRun>, Refusal> {
        let (parts, mut runs, mut lacking) = (&self.parts, Vec::new(), Vec::new());
        // A run that delivers is not the same as one that does not.
        let digest = |request: &Submit| if sweep.deliver { request.digest() } else { request.digest().then(Digest(0)) };
        for request in sweep.submissions()? {
            let request = self.while_it_fits(parts.plans.with_plain_settings(request)).await??;
            runs.push(SweptRun { id: request.id.clone(), params: parts.plans.params_of(&request).await? });
            let entry = parts.registry.get(&request.id).await.map_err(unavailable)?;
            match entry.live() {
                Some(record) => {
                    self.show_as_asked(record, digest(&request)).await.and(check_owner(record, confined_to))?
                }
                None => lacking.push((entry, request)),
            }
        }
        let checked = self.check_all(Vec::from_iter(lacking.iter().map(|(_, request)| request))).await?;
        for ((entry, request), (mut submission, mut summary, sources)) in lacking.into_iter().zip(checked) {
            if request.workers.is_none() {
                submission.share_fleet(runs.len(), parts.fleet.size(), parts.fleet.me.table_bytes);
            }
            summary.destinations.retain(|_| sweep.deliver);
            let mut record = self.draft(&entry, &request, Quote::default(), (&submission, summary, sources)).await?;
            record.facts.request = digest(&request);
            self.copy_small_inputs(&mut submission, &record).await?;
            let record = self.enter(entry, record, submission, Quote::default()).await?;
            self.show_as_asked(&record, digest(&request)).await.and(check_owner(&record, confined_to))?;
        }
        Ok(runs)
    }

    async fn check_all(&self, requests: Vec<&Submit>) -> Result<Vec<Checked>, Refusal> {
        let Some((first, others)) = requests.split_first() else { return Ok(Vec::new()) };
        let first = self.check(first, None).await?;
        let derive = async |request: &&Submit| {
            let request = Submit { params: self.parts.plans.params_of(request).await?, ..Submit::clone(request) };
            let basis = Basis {
                parent: &first.0,
                sources: &first.2,
                refresh: &[],
                reads_first_batch: true,
                has_amended_rules: false,
                queries: None,
            };
            self.check(&request, Some(basis)).await
        };
        let others = stream::iter(Vec::from_iter(others.iter().map(derive))).buffered(RUNS_AT_ONCE);
        let others: Vec<_> = others.try_collect().await?;
        Ok([first].into_iter().chain(others).collect())
    }
}
