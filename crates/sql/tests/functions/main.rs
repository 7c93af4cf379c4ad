//! Calls every scalar function, operator and cast that SQL can name, with awkward values of every type that it takes.
//!
//! DataFusion often has one implementation for a constant argument and another for a column, and checks some types only
//! when it is called. So each call is made with every choice of which arguments are constants, and must give one result.

mod engine;
mod values;

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::{DataType, Field};
use datafusion_expr::{ScalarUDF, type_coercion::functions::fields_with_udf};
use rand::{
    SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    engine::{Outcome, Query},
    values::{KINDS, Kind, Value},
};

const MOST_ARGUMENTS: usize = 4;
const OPERATORS: [&str; 25] = [
    "+",
    "-",
    "*",
    "/",
    "%",
    "||",
    "=",
    "<",
    ">=",
    "IS DISTINCT FROM",
    "AND",
    "OR",
    "LIKE",
    "ILIKE",
    "NOT LIKE",
    "SIMILAR TO",
    "~",
    "~*",
    "!~",
    "&",
    "|",
    "^",
    "<<",
    ">>",
    "@>",
];

/// Some SQL with `#0`, `#1` and so on for its arguments, and the kinds of value that those are.
struct Form {
    template: String,
    kinds: Vec<&'static Kind>,
}

/// How many lists of types are tried for each function and number of arguments, and how many rows for each list.
/// `SWEEP=10` tries ten times as many of both.
fn effort() -> (usize, usize) {
    let factor = std::env::var("SWEEP").map_or(1, |factor| factor.parse().expect("SWEEP is a number"));
    (10 * factor, 24 * factor)
}

#[test]
fn scalar_functions() {
    sweep(datafusion_functions::all_default_functions().iter().flat_map(|function| calls_of(function)));
}

#[test]
fn list_functions() {
    sweep(datafusion_functions_nested::all_default_nested_functions().iter().flat_map(|function| calls_of(function)));
}

#[test]
fn own_functions() {
    // These take any arguments, which they read as `hash` does.
    let own = baton_scalars::all().filter(|function| !function.name().starts_with("random_"));
    sweep(own.flat_map(|function| calls_of(&function)).step_by(2));
}

#[test]
fn operators_and_casts() {
    let casts = KINDS.iter().map(|to| to.maker.replace('#', "#0"));
    let casts = casts.flat_map(|cast| [cast.replace("CAST", "TRY_CAST").replace("arrow_cast", "arrow_try_cast"), cast]);
    let unary = casts.chain(["-#0", "NOT #0", "#0 IS NULL", "#0 IS TRUE"].map(String::from));
    let binary = OPERATORS.iter().map(|operator| format!("#0 {operator} #1"));
    let binary = binary.chain(["#0 IN (#1, #1, #1, #1)", "#0[#1]", "CASE #0 WHEN #1 THEN 1 END"].map(String::from));
    let forms = |template: String, arguments| {
        every_list_of_kinds(arguments).map(move |kinds| Form { template: template.clone(), kinds })
    };
    sweep(unary.flat_map(|template| forms(template, 1)).chain(binary.flat_map(|template| forms(template, 2))));
}

fn every_list_of_kinds(length: usize) -> impl Iterator<Item = Vec<&'static Kind>> {
    let kind = move |number: usize, place: usize| &KINDS[number / KINDS.len().pow(place as u32) % KINDS.len()];
    (0..KINDS.len().pow(length as u32)).map(move |number| (0..length).map(|place| kind(number, place)).collect())
}

/// A call for each list of types that the function takes without a cast, or for a sample of them.
fn calls_of(function: &ScalarUDF) -> Vec<Form> {
    let mut forms = vec![];
    for arguments in 1..=MOST_ARGUMENTS {
        let mut lists: Vec<_> = every_list_of_kinds(arguments).collect();
        lists.retain(|kinds| arguments < MOST_ARGUMENTS || kinds.iter().all(|kind| kind.is_common()));
        let mut taken: Vec<_> =
            lists.into_iter().filter_map(|kinds| Some((coerced(function, &kinds)?, kinds))).collect();
        taken.shuffle(&mut StdRng::seed_from_u64(0));
        let casts = |types: &[DataType], kinds: &[&Kind]| {
            types.iter().zip(kinds).filter(|(data_type, kind)| **data_type != kind.data_type).count()
        };
        let rarity = |kinds: &[&Kind]| kinds.iter().filter(|kind| arguments > 1 && !kind.is_common()).count().min(1);
        taken.sort_by_key(|(types, kinds)| (casts(types, kinds), rarity(kinds)));
        let mut seen = BTreeSet::new();
        taken.retain(|(types, _)| seen.insert(types.clone()));
        let places: Vec<_> = (0..arguments).map(|place| format!("#{place}")).collect();
        let template = format!("\"{}\"({})", function.name(), places.join(", "));
        let most = if arguments == 1 { KINDS.len() } else { effort().0 };
        forms.extend(taken.into_iter().take(most).map(|(_, kinds)| Form { template: template.clone(), kinds }));
    }
    forms
}

fn coerced(function: &ScalarUDF, kinds: &[&Kind]) -> Option<Vec<DataType>> {
    let fields: Vec<_> = kinds.iter().map(|kind| Arc::new(Field::new("x", kind.data_type.clone(), true))).collect();
    Some(fields_with_udf(&fields, function).ok()?.iter().map(|field| field.data_type().clone()).collect())
}

fn sweep(forms: impl Iterator<Item = Form>) {
    let (mut calls, mut defects) = (0, vec![]);
    for form in forms {
        defects.extend(form.check(&mut calls).err());
    }
    println!("{calls} calls");
    assert!(defects.is_empty(), "{} defects:\n{}", defects.len(), defects.join("\n"));
    assert!(calls > 10_000, "nearly everything was refused");
}

impl Form {
    fn check(&self, calls: &mut usize) -> Result<(), String> {
        let rows = self.rows();
        let mut agreed: Vec<Option<(String, Outcome)>> = vec![None; rows.len()];
        for constants in 0..1 << self.kinds.len() {
            let mut queries = std::collections::BTreeMap::<String, Vec<usize>>::new();
            rows.iter().enumerate().for_each(|(at, row)| queries.entry(self.sql(row, constants)).or_default().push(at));
            for (sql, places) in queries {
                let Some(query) = Query::compile(&sql, &self.kinds) else { continue };
                let mut good = vec![];
                for at in places {
                    *calls += 1;
                    let call = format!("{sql} of {:?}", rows[at].iter().map(|value| &value.sql).collect::<Vec<_>>());
                    let outcome = query.of_row(&rows[at]).map_err(|defect| format!("{call}: {defect}"))?;
                    match agreed[at].get_or_insert_with(|| (call.clone(), outcome.clone())) {
                        (_, first) if first.agrees_with(&outcome) => good.extend(outcome.value().map(|it| (at, it))),
                        (other, first) => return Err(format!("{other} gives {first:?}, but {sql} gives {outcome:?}")),
                    }
                }
                let (places, alone): (Vec<_>, Vec<_>) = good.into_iter().unzip();
                let together: Vec<_> = places.iter().map(|&at| &rows[at][..]).collect();
                query
                    .check_batch(&together, &alone)
                    .map_err(|defect| format!("{sql} of {:?}: {defect}", self.types()))?;
            }
        }
        Ok(())
    }

    /// Every combination of values, or a sample of them.
    fn rows(&self) -> Vec<Vec<&'static Value>> {
        if let [kind] = self.kinds[..] {
            return kind.values.iter().map(|value| vec![value]).collect();
        }
        let mut random = StdRng::seed_from_u64(0);
        let mut row = |_| self.kinds.iter().map(|kind| kind.values.choose(&mut random).unwrap()).collect();
        let mut rows: Vec<Vec<&Value>> = (0..effort().1).map(&mut row).collect();
        let mut seen = BTreeSet::new();
        rows.retain(|row| seen.insert(self.sql(row, usize::MAX)));
        rows
    }

    /// Each bit of `constants` says whether an argument is written out, or is a column.
    fn sql(&self, row: &[&Value], constants: usize) -> String {
        row.iter().enumerate().fold(self.template.clone(), |sql, (place, value)| {
            let argument = if constants >> place & 1 == 1 { value.sql.clone() } else { format!("c{place}") };
            sql.replace(&format!("#{place}"), &argument)
        })
    }

    fn types(&self) -> Vec<&str> {
        self.kinds.iter().map(|kind| kind.name).collect()
    }
}
