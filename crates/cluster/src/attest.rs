//! Decides when a change is on two machines, in the sense that every later recovery will find it.
//!
//! The change is written to the catalog first, then two witnesses fsync it, and then the catalog is read once more. That
//! read shows that the catalog has not restarted, so no recovery has asked those witnesses too early. It also shows that
//! neither has begun to leave, so whoever retires one of them later finds the change in the catalog, and copies it.

use baton_catalog::Unavailable;
use baton_protocol::{copies::DURABLE_COPIES, record::RunRecord, recovery::TermNumber, watermark::UNSYNCED};

use crate::{Registry, Request, registry::restarted, standings};

/// Why a change is not known to be on two machines.
#[derive(Clone, Debug)]
pub(crate) enum Shortfall {
    /// With what keeps this worker from being one of them, if anything does.
    TooFewMachines(Option<String>),
    /// Enough witnesses answer, but their disks have not taken it.
    Unsynced,
    /// A recovery has begun since the change was in the catalog.
    Outdated,
    Catalog(Unavailable),
}

impl From<Shortfall> for Unavailable {
    fn from(shortfall: Shortfall) -> Self {
        const TOO_FEW: &str = "too few workers: two machines must have a change on disk before it is acknowledged";
        match shortfall {
            Shortfall::TooFewMachines(None) => Self(TOO_FEW.into()),
            Shortfall::TooFewMachines(Some(obstacle)) => Self(format!("{TOO_FEW}, and {obstacle}")),
            Shortfall::Unsynced => Self(UNSYNCED.into()),
            Shortfall::Outdated => restarted(),
            Shortfall::Catalog(error) => error,
        }
    }
}

impl Registry {
    /// Returns once two machines have fsynced `record`, or a later one of its term.
    pub(crate) async fn replicate(&self, record: &RunRecord) -> Result<(), Shortfall> {
        if !self.witness.is_replicated(record)? {
            self.attest_record(record).await?;
            self.witness.note_replicated(record);
        }
        Ok(())
    }

    /// The same, but they are asked even if two had it earlier.
    pub(crate) async fn attest_record(&self, record: &RunRecord) -> Result<(), Shortfall> {
        let (term, id, version) = (record.term, &record.run.id, record.saved_version());
        let request = |acknowledged| Request::Witness(Box::new(RunRecord { acknowledged, ..record.clone() }));
        self.attest(term, id, &request(0), usize::MAX).await?;
        if version > 0 {
            // No sound recovery can miss the version now. Before anyone is shown it, two disks must say so.
            self.witness.ask_machines(DURABLE_COPIES, id, &request(version), usize::MAX).await?;
        }
        Ok(())
    }

    /// Has the witnesses of `id` fsync something that the catalog has had in this term. It asks no more than `most`
    /// workers at a time.
    pub(crate) async fn attest(
        &self,
        term: TermNumber,
        id: &str,
        request: &Request,
        most: usize,
    ) -> Result<(), Shortfall> {
        loop {
            let trust = self.recovery.trust().await.map_err(Shortfall::Catalog)?;
            if trust.term.number != term {
                return Err(Shortfall::Outdated);
            }
            let witnesses =
                self.witness.ask_machines(DURABLE_COPIES, id, request, most).await.inspect_err(|shortfall| {
                    if matches!(shortfall, Shortfall::Outdated) {
                        self.recovery.doubt();
                    }
                })?;
            let standings = standings::read(&*self.catalog).await.map_err(Shortfall::Catalog)?;
            if self.era() != trust.era {
                continue;
            } else if witnesses.iter().all(|(name, enrolled_as)| standings.counts(name, *enrolled_as)) {
                return Ok(());
            }
            self.learn_standings(standings).await.map_err(Shortfall::Catalog)?;
        }
    }
}
