//! Which files a checkpoint consists of.

use std::collections::BTreeSet;

use baton_protocol::checkpoint::{FileName, Head, RunKey, VersionOutput};

use crate::{Missing, Store};

impl Store {
    /// All files of the checkpoint with this head.
    pub async fn files_of(&self, run: &RunKey, name: FileName) -> Result<BTreeSet<FileName>, Missing> {
        let head: Head = self.load(run, &[name]).await?;
        let mut files = head.files();
        files.insert(name);
        for segment in head.segments.iter().filter(|segment| segment.has_sink_files) {
            let outputs: Vec<VersionOutput> = self.load(run, &segment.files).await?;
            files.extend(outputs.iter().flat_map(VersionOutput::files));
        }
        Ok(files)
    }
}
