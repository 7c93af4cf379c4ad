//! The workflow file: its YAML, its sections, and the way back from a place in a query to a line of the file.

mod assembled;
mod client;
mod delta;
mod destination;
mod functions;
mod iceberg_sink;
mod input;
mod input_edits;
mod model;
mod params;
mod queries;
mod question;
mod sections;
mod text;
mod topic;
mod topic_sink;
mod yaml;

pub use assembled::Assembled;
pub use input_edits::additions_to_input;
pub use queries::ONLY_STARTS;
pub use question::{QUESTION, Question};
pub use sections::{Definition, Kind, MAX_FILE_BYTES, Sections, SinkSection};
pub use text::{Text, location_of, offset_of};
