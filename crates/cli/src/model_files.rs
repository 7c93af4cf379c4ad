//! `--model`: the files of the models that are sent with a request.

use std::{io::Read, path::PathBuf};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use baton_connectors::MAX_MODEL_BYTES;
use baton_protocol::sent_models::SentModels;
use flate2::{Compression, read::GzEncoder};

/// Less is sent sooner than it is compressed.
const LEAST_COMPRESSED_BYTES: usize = 2 << 20;
/// In Base64 these leave a request room for its workflow.
const MOST_SENT_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
pub struct ModelFiles {
    /// Send this model from your own machine, in place of any path that the workflow has for it; may be repeated
    #[arg(long, value_name = "NAME=FILE", value_parser = parse)]
    model: Vec<(String, PathBuf)>,
}

fn parse(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=').map(|(name, file)| (name.into(), file.into())).ok_or("write NAME=FILE, as in gbm=fraud.txt")
}

impl ModelFiles {
    pub fn is_empty(&self) -> bool {
        self.model.is_empty()
    }

    pub fn read(&self) -> Result<SentModels> {
        let (mut files, advice) = (Vec::new(), "put the largest into the data root, and give its path under `models`");
        for (_, path) in &self.model {
            let mut contents = Vec::new();
            let read = std::fs::File::open(path).and_then(|it| it.take(MAX_MODEL_BYTES + 1).read_to_end(&mut contents));
            let (bytes, most) = (read.with_context(|| format!("cannot read {}", path.display()))?, MAX_MODEL_BYTES);
            ensure!(bytes as u64 <= most, "{} is larger than {} MiB", path.display(), most >> 20);
            files.push(contents);
        }
        let total = |files: &[Vec<u8>]| files.iter().map(Vec::len).sum::<usize>();
        if total(&files) >= LEAST_COMPRESSED_BYTES {
            for contents in files.iter_mut().filter(|contents| !contents.starts_with(&[0x1f, 0x8b])) {
                let plain = std::mem::take(contents);
                GzEncoder::new(&plain[..], Compression::new(2)).read_to_end(contents)?;
            }
        }
        let most = MOST_SENT_BYTES >> 20;
        ensure!(total(&files) <= MOST_SENT_BYTES, "the models to send take over {most} MiB once compressed; {advice}");
        let mut models = SentModels::new();
        for ((name, _), contents) in self.model.iter().zip(files) {
            let earlier = models.insert(name.clone(), BASE64_STANDARD.encode(contents).into());
            ensure!(earlier.is_none(), "--model gives `{name}` twice");
        }
        Ok(models)
    }
}
