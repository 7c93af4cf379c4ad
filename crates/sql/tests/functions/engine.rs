//! Compiles an expression as `baton check` does, and evaluates it as a worker does.

use std::sync::Arc;

use arrow::{
    datatypes::{DataType, Field, Schema},
    util::display::{ArrayFormatter, FormatOptions},
};
use baton_columns::{Batch, Column, Evaluator, Iteration, Kernels, RuleCache};
use baton_plan::{EvalError, Graph, Node, NodeId, Relation};
use baton_sql::{InputFacts, Workflow};

use crate::values::{Kind, Value};

/// An error with one of these words is about the types of a call, or is a crash. No value should cause one.
const NOT_ABOUT_VALUES: [&str; 9] = [
    "cannot handle its input",
    "internal error",
    "not implemented",
    "unsupported",
    "not supported",
    "does not support",
    "invalid arithmetic",
    "invalid comparison",
    "operation:",
];

/// These errors have such words, but are about a value: a unit of `date_trunc`, and a stride of `array_slice`.
const ABOUT_VALUES: [&str; 2] = ["granularity", "invalid stride"];

/// `SELECT expression FROM t`, where `t` has the columns `c0`, `c1` and so on.
pub struct Query(Graph);

#[derive(Clone, Debug)]
pub enum Outcome {
    Value(String),
    Error(#[allow(dead_code, reason = "it is shown with a defect")] String),
}

impl Outcome {
    /// Two errors may have different words.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.value() == other.value()
    }

    pub fn value(&self) -> Option<String> {
        if let Self::Value(value) = self { Some(value.clone()) } else { None }
    }
}

impl Query {
    /// `None` if it is refused.
    pub fn compile(expression: &str, kinds: &[&Kind]) -> Option<Self> {
        let field = |(place, kind): (usize, &&Kind)| Field::new(format!("c{place}"), kind.data_type.clone(), true);
        let schema = Arc::new(Schema::new(kinds.iter().enumerate().map(field).collect::<Vec<_>>()));
        let steps = format!("steps:\n  s: |\n    SELECT {expression} AS v FROM t\n");
        let workflow = Workflow::parse(&format!("inputs: {{t: t/}}\nloop: {{iterations: 1}}\n{steps}")).unwrap();
        workflow.compile(&[InputFacts::new(schema, 1)]).ok().map(Self)
    }

    /// What one row gives, on which both kinds of kernel must agree. An `Err` is a defect of the engine.
    pub fn of_row(&self, row: &[&Value]) -> Result<Outcome, String> {
        let [plain, fast] = [Kernels::Plain, Kernels::Fast].map(|kernels| match self.texts(&[row], kernels) {
            Ok(mut texts) => Outcome::Value(texts.remove(0)),
            Err(error) => Outcome::Error(error.to_string()),
        });
        let shown = format!("{plain:?}");
        let has_any = |words: &[&str]| words.iter().any(|words| shown.to_lowercase().contains(words));
        if plain.value().is_none() && has_any(&NOT_ABOUT_VALUES) && !has_any(&ABOUT_VALUES) {
            return Err(format!("accepted, and then {shown}"));
        }
        if plain.value().is_none() && !self.0.nodes.iter().any(Node::can_fail) {
            return Err(format!("the planner takes it to be infallible, but it gives {shown}"));
        }
        if plain.agrees_with(&fast) { Ok(plain) } else { Err(format!("plain {shown}, fast {fast:?}")) }
    }

    /// In one batch, rows must give what each gave alone.
    pub fn check_batch(&self, rows: &[&[&Value]], alone: &[String]) -> Result<(), String> {
        for kernels in [Kernels::Plain, Kernels::Fast].into_iter().filter(|_| rows.len() > 1) {
            match self.texts(rows, kernels) {
                Ok(together) if together == alone => {}
                Err(EvalError::NoRoom(_)) => {}
                other => return Err(format!("row by row {alone:?}, but together ({kernels:?}) {other:?}")),
            }
        }
        Ok(())
    }

    fn texts(&self, rows: &[&[&Value]], kernels: Kernels) -> Result<Vec<String>, EvalError> {
        let column = |place| Column::concat(&rows.iter().map(|row: &&[&Value]| stored(row[place])).collect::<Vec<_>>());
        let input = Batch::new((0..rows[0].len()).map(column).collect(), rows.len());
        let array = self.rows(self.0.nodes.len() - 1, input, kernels)?.column(0).to_arrow()?;
        let formatter = ArrayFormatter::try_new(&array, &FormatOptions::new().with_null("NULL"))?;
        // A series between dates has dates or timestamps, by whether its step is a constant.
        let is_list = matches!(array.data_type(), DataType::List(_));
        let text = |row| formatter.value(row).try_to_string().unwrap_or("unprintable".into());
        Ok((0..rows.len()).map(|row| if is_list { text(row).replace("T00:00:00", "") } else { text(row) }).collect())
    }

    fn rows(&self, node: NodeId, input: Batch, kernels: Kernels) -> Result<Batch, EvalError> {
        let Relation::Project(below, exprs) = &self.0.nodes[node].relation else { return Ok(input) };
        let input = self.rows(*below, input, kernels)?;
        // A test starts no child process, but its calls are encoded for one.
        baton_columns::use_sandboxes(baton_sql::scalar_function);
        let iteration =
            Iteration::new(1, true, vec![], RuleCache::new(self.0.predicates.clone(), self.0.state_names()).into());
        Ok(Batch::new(Evaluator::with_kernels(exprs, kernels).evaluate(&input, &iteration)?, input.rows()))
    }
}

/// As a column of a file would be, and not as a constant.
fn stored(value: &Value) -> Column {
    Column::from_arrow(&value.column.to_arrow().unwrap())
}

/// The value of an expression that names no column.
pub fn constant(sql: &str) -> Column {
    let query = Query::compile(sql, &[]).unwrap_or_else(|| panic!("{sql} is refused"));
    query.rows(query.0.nodes.len() - 1, Batch::new(vec![], 1), Kernels::Plain).expect(sql).column(0).clone()
}
