//! Which rows a stage skips, and what keeps it from skipping more.

use arrow::datatypes::SchemaRef;

use crate::{Operator, Pipe, Plan, Settling, StageId};

/// An operator's description is cut off after so many characters.
const LONGEST_OPERATOR: usize = 80;

impl Plan {
    /// Sentences about a stage that reads the same rows in every iteration. There are none for any other stage.
    pub fn describe_skipping(&self, id: StageId) -> Vec<String> {
        let stage = &self.stages[id];
        if !self.rereads_prepared_rows(id) {
            return Vec::new();
        }
        let (mut lines, input) = (Vec::new(), self.source_schema(id));
        if stage.skips_settled_rows {
            lines.push("It skips a row for as long as the state's moves cannot change this:".into());
            self.describe_settled(&stage.pipes, &input, &mut lines);
        } else if let Some(need) = self.describe_need(&stage.pipes, &input) {
            lines.push(format!("It skips no row, because all of them reach {need}."));
        }
        lines
    }

    /// One line for each place where a row can end.
    fn describe_settled(&self, pipes: &[Pipe], input: &SchemaRef, lines: &mut Vec<String>) {
        for pipe in pipes {
            let operator = self.name_operator(pipe, input);
            match (pipe.settling(), self.describe_need(&pipe.readers, &pipe.schema)) {
                (Settling::Totals, _) => lines.push(format!("- what it adds to {operator};")),
                (Settling::Ranks, _) => lines.push(format!("- that it is dropped by {operator};")),
                (_, Some(need)) => lines.push(format!("- that it is dropped by {operator}, before it reaches {need};")),
                (_, None) => self.describe_settled(&pipe.readers, &pipe.schema, lines),
            }
        }
    }

    /// An operator that gets all the rows that `pipes` get, and must see each in every iteration.
    fn describe_need(&self, pipes: &[Pipe], input: &SchemaRef) -> Option<String> {
        let pipe = pipes.iter().find(|pipe| pipe.settling() == Settling::Never)?;
        let passes_all_on = matches!(pipe.operator, Operator::Project(_) | Operator::Join(..) | Operator::UnlessLast);
        let later = passes_all_on.then(|| self.describe_need(&pipe.readers, &pipe.schema)).flatten();
        Some(later.unwrap_or_else(|| self.name_operator(pipe, input)))
    }

    fn name_operator(&self, pipe: &Pipe, input: &SchemaRef) -> String {
        let text = self.describe_operator(pipe, input);
        let cut = text.char_indices().nth(LONGEST_OPERATOR).map(|(end, _)| format!("{}...", &text[..end]));
        format!("\"{}\" [{}]", cut.unwrap_or(text), pipe.origin)
    }
}
