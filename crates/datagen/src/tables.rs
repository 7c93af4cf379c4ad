//! The three tables: their sizes and columns, and the values of the two small ones.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, BooleanArray, DictionaryArray, Int8Array, Int32Array, Int64Array, RecordBatch, RecordBatchOptions,
        StringArray,
    },
    datatypes::{DataType, Field, Schema},
};

use crate::{Spec, claims::Claims, draw::Draw, loops::map};

/// One of the claims tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// What is scored.
    Claims,
    /// One for every ten claims.
    Policies,
    /// One for every thousand claims.
    Providers,
}

impl Table {
    /// Every table.
    pub const ALL: [Table; 3] = [Table::Claims, Table::Policies, Table::Providers];

    /// Its name, which is also that of its folder.
    pub fn name(self) -> &'static str {
        match self {
            Table::Claims => "claims",
            Table::Policies => "policies",
            Table::Providers => "providers",
        }
    }

    /// How many rows it has. Their ids count from 0.
    pub fn row_count(self, spec: &Spec) -> u64 {
        match self {
            Table::Claims => spec.claims,
            Table::Policies => (spec.claims / 10).max(10),
            Table::Providers => (spec.claims / 1000).max(50),
        }
    }

    /// Its columns.
    pub fn schema(self) -> Schema {
        Schema::new(self.columns().iter().map(|(name, kind)| Field::new(*name, kind.clone(), true)).collect::<Vec<_>>())
    }

    /// The rows with these ids. Only the columns at the given positions are computed. Text with few values comes as a
    /// dictionary.
    pub fn rows(self, spec: &Spec, ids: &[i64], columns: &[usize]) -> RecordBatch {
        let claims = Claims::new(spec, ids);
        let (mut fields, mut arrays) = (Vec::new(), Vec::new());
        for &position in columns {
            let name = self.columns()[position].0;
            let array = match self {
                Table::Claims => claims.column(name),
                Table::Policies => policy_column(spec.seed, ids, name),
                Table::Providers => provider_column(spec.seed, ids, name),
            };
            fields.push(Field::new(name, array.data_type().clone(), true));
            arrays.push(array);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(ids.len()));
        RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)
            .expect("every column has a value for each id")
    }

    fn columns(self) -> &'static [(&'static str, DataType)] {
        use DataType::{Boolean, Int32, Int64, Utf8};
        match self {
            Table::Claims => &[
                ("claim_id", Int64),
                ("policy_id", Int64),
                ("provider_id", Int64),
                ("day", Int32),
                ("region", Int32),
                ("claim_type", Utf8),
                ("amount_cents", Int64),
                ("report_delay_days", Int32),
                ("line_items", Int32),
                ("diagnosis_code", Utf8),
                ("channel", Utf8),
                ("confirmed_fraud", Boolean),
                ("notes", Utf8),
            ],
            Table::Policies => &[
                ("policy_id", Int64),
                ("holder_age", Int32),
                ("tenure_days", Int32),
                ("prior_claims", Int32),
                ("premium_cents", Int64),
            ],
            Table::Providers => {
                &[("provider_id", Int64), ("specialty", Utf8), ("years_licensed", Int32), ("sanctioned", Boolean)]
            }
        }
    }
}

/// Whether a provider is one of the 2% whose claims are often fraud. No column says so.
pub(crate) fn crooked(seed: u64) -> impl Fn(i64) -> bool {
    let draw = Draw::new(seed, 20);
    move |provider| draw.unit(provider) < 0.02
}

/// A policy's age in days.
pub(crate) fn tenure(seed: u64) -> impl Fn(i64) -> i64 {
    let draw = Draw::new(seed, 11);
    move |policy| draw.tail(1100.0, policy)
}

fn policy_column(seed: u64, ids: &[i64], name: &str) -> ArrayRef {
    let [age, prior, premium] = [10, 12, 13].map(|salt| Draw::new(seed, salt));
    match name {
        "policy_id" => longs(ids, |id| id),
        "holder_age" => ints(ids, |id| 18 + age.below(67, id)),
        "tenure_days" => ints(ids, tenure(seed)),
        "prior_claims" => ints(ids, |id| prior.tail(1.5, id)),
        "premium_cents" => longs(ids, |id| 40_000 + premium.tail(70_000.0, id)),
        _ => unreachable!("policies have no column {name}"),
    }
}

fn provider_column(seed: u64, ids: &[i64], name: &str) -> ArrayRef {
    const SPECIALTIES: [&str; 6] = ["general", "chiropractic", "body shop", "dental", "imaging", "restoration"];
    let [specialty, years, sanction] = [21, 22, 23].map(|salt| Draw::new(seed, salt));
    let crooked = crooked(seed);
    match name {
        "provider_id" => longs(ids, |id| id),
        "specialty" => words(&SPECIALTIES, ids, |id| specialty.below(6, id)),
        "years_licensed" => ints(ids, |id| years.below(if crooked(id) { 8 } else { 35 }, id)),
        "sanctioned" => Arc::new(BooleanArray::from_iter(
            ids.iter().map(|&id| Some(sanction.unit(id) < if crooked(id) { 0.3 } else { 0.004 })),
        )),
        _ => unreachable!("providers have no column {name}"),
    }
}

pub(crate) fn longs<A: Copy>(from: &[A], value: impl Fn(A) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from(map(from, value)))
}

pub(crate) fn ints<A: Copy>(from: &[A], value: impl Fn(A) -> i64) -> ArrayRef {
    Arc::new(Int32Array::from(map(from, move |it| value(it) as i32)))
}

pub(crate) fn words<A: Copy>(choices: &[&str], from: &[A], pick: impl Fn(A) -> i64) -> ArrayRef {
    let keys = Int8Array::from(map(from, move |it| pick(it) as i8));
    Arc::new(DictionaryArray::new(keys, Arc::new(StringArray::from_iter_values(choices))))
}
