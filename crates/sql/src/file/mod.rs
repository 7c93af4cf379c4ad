//! The workflow file: its YAML, its sections, and the way back from a place in a query to a line of the file.

mod destination;
mod input;
mod params;
mod queries;
mod sections;
mod text;
mod yaml;

pub use sections::{Definition, Kind, Sections, SinkSection};
pub use text::Text;
