//! `check`, which needs no cluster.

use std::sync::Arc;

use anyhow::Result;
use baton_plan::Graph;
use baton_protocol::view::Refusal;
use serde_json::json;

use crate::{
    args::{Source, WorkflowArgs},
    show::{self, Format},
};

pub fn check(args: WorkflowArgs, format: Format) -> Result<()> {
    let source = args.load()?;
    let graph = compile(&source, format)?;
    let text = format!(
        "{} is valid: {}, {}, at most {}",
        source.file,
        show::count(graph.inputs.len(), "input"),
        show::count(graph.sinks.len(), "sink"),
        show::count(graph.iterations, "iteration")
    );
    format.answer(json!({ "file": source.file, "name": graph.name, "valid": true }), text);
    Ok(())
}

pub(super) fn compile(source: &Source, format: Format) -> Result<Arc<Graph>> {
    baton_node::check(&source.text, &source.data, &source.params).map_err(|refusal| match refusal {
        Refusal::Diagnostics(diagnostics) => show::diagnostics(source, &diagnostics, format),
        other => other.into(),
    })
}
