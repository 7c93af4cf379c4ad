//! Reads a workflow, and the files that have its queries.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result};
use baton_sql::{Assembled, MAX_FILE_BYTES};

use crate::{
    args::Source,
    show::{self, Format},
};

pub fn read(path: &Path, format: Format) -> Result<Assembled> {
    let file = path.display().to_string();
    let text = text_of(path).with_context(|| format!("cannot read the workflow {file}"))?;
    let beside = |name: &str| text_of(&path.with_file_name(name)).map_err(|error| error.to_string());
    Assembled::new(&text, beside).map_err(|diagnostic| {
        let source = Source {
            file,
            workflow: text.into(),
            data: String::new(),
            params: Default::default(),
            models: Default::default(),
        };
        show::diagnostics(&source, &[diagnostic], format)
    })
}

/// It reads no more than shows that a file is too large.
fn text_of(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > MAX_FILE_BYTES {
        return Ok(String::from_utf8_lossy(&bytes).into());
    }
    String::from_utf8(bytes).ok().context("it is not UTF-8; save it in that encoding")
}
