//! A database that has no progress of a run: either it is new to the run, or it has lost that.

use crate::{
    sink::{Doubt, Receipt, Result, RetryableFailure, Run, Session, Traces},
    sink_writer::SinkWriter,
};

impl SinkWriter {
    /// Gives the database the run's progress: that of its `receipt`, or 0 if it is new to the run. It fails if rows might come twice.
    pub async fn make_progress(&self, session: &dyn Session, run: &Run, receipt: Option<&Receipt>) -> Result<()> {
        let (Run { id, uid, connection, .. }, cluster) = (run, self.identity().await?);
        let version = match (session.traces(run).await?, receipt) {
            (Traces::None | Traces::Hidden, Some(receipt)) if receipt.cluster == cluster => receipt.last,
            (Traces::Rows(newest), Some(receipt)) if newest <= receipt.last => receipt.last,
            (Traces::Rows(version), _) | (Traces::Hidden, Some(&Receipt { last: version, .. })) => {
                return Err(self.doubt(run, Doubt::LostAfter(version)));
            }
            _ if self.worker.may_have_marked(id, uid, connection).await? => {
                return Err(self.doubt(run, Doubt::Lost));
            }
            _ => 0,
        };
        session.mark(run, version).await
    }

    pub fn doubt(&self, run: &Run, doubt: Doubt) -> RetryableFailure {
        RetryableFailure::Other((self.kind().advice)(run, doubt))
    }
}
