//! Arguments that are paths on this machine. A file system would take `s3://lake/out` for the folder `s3:/lake/out`.

use std::{any::TypeId, path::PathBuf};

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};

/// Has each argument of the type `PathBuf` refuse a URL, in every subcommand.
pub fn refusing_urls(command: Command) -> Command {
    command.mut_subcommands(refusing_urls).mut_args(|argument| {
        match argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
            true => argument.value_parser(PathBufValueParser::new().try_map(unless_url)),
            false => argument,
        }
    })
}

/// One slash after the scheme is enough, as libraries for paths drop the other.
pub fn unless_url(path: PathBuf) -> Result<PathBuf, &'static str> {
    match path.to_string_lossy().split_once('/').is_some_and(|(first, _)| first.ends_with(':')) {
        true => Err("this is a URL; give a path on this machine"),
        false => Ok(path),
    }
}
