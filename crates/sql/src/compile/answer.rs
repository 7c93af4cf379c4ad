//! The sink that has the rows of a query on its own.

use baton_plan::{Answer, Sink};

use super::{Compiler, Lowered, Role, tables};
use crate::{
    algebra::{Emitter, expr::stored},
    file::{QUESTION, Text},
    query::Query,
    sql_error::SqlError,
    types::{storable, type_name},
    unique::distinct_names,
};

impl Compiler<'_> {
    pub(super) fn answer(&mut self, sql: &Text) -> Option<Sink> {
        self.sources.insert(QUESTION.into(), sql.clone());
        self.begin(sql, QUESTION.into());
        let parsed = Query::parse_question(&sql.value, &self.declared);
        let (query, describes) = parsed.map_err(|sql_errors| self.report(sql, QUESTION, sql_errors)).ok()?;
        let mut lowered = self.lower(query, Role::Step, sql, QUESTION)?;
        if lowered.values.is_empty() {
            self.report(sql, QUESTION, [SqlError::new("it has no columns", "select at least one")]);
            return None;
        } else if describes {
            let parsed = Query::parse_question(&description(&lowered), &self.declared);
            let (query, _) = parsed.map_err(|sql_errors| self.report(sql, QUESTION, sql_errors)).ok()?;
            lowered = self.lower(query, Role::Step, sql, QUESTION)?;
        }

        let Lowered { rel, mut values, names, order } = lowered;
        tables::fit_for_output(&mut names.clone(), &mut values);
        let (mut names, mut values) = (distinct_names(&names), Vec::from_iter(values.into_iter().map(stored)));
        let (columns, mut order_by) = (values.len(), Vec::new());
        for key in &order {
            order_by.push(values.iter().position(|value| *value == key.value).unwrap_or_else(|| {
                names.push(format!("key {}", order_by.len() + 1));
                values.push(key.value.clone());
                values.len() - 1
            }));
        }
        let schema = tables::schema(names.iter().zip(values.iter().map(|value| storable(&value.data_type))));
        let from = Emitter::new(&mut self.nodes, QUESTION, false).project(&rel, &values, schema.clone());
        let answer =
            Some(Answer { columns, directions: order.iter().map(|it| (it.descending, it.nulls_first)).collect() });
        Some(Sink { name: "answer".into(), schema, from, order_by, refuses_nul: false, check: None, answer })
    }
}

/// A query that gives the name and the type of each column.
fn description(Lowered { names, values, .. }: &Lowered) -> String {
    let constant = |text: &str| format!("'{}'", text.replace('\'', "''"));
    let row = |(place, (name, value)): (usize, (&String, &baton_plan::Expr))| {
        format!("({place}, {}, {})", constant(name), constant(&type_name(&storable(&value.data_type))))
    };
    let rows = Vec::from_iter(distinct_names(names).iter().zip(values).enumerate().map(row)).join(", ");
    format!(
        "SELECT column_name, column_type FROM (VALUES {rows}) AS t (place, column_name, column_type) ORDER BY place"
    )
}
