//! Finds the group of each row of a batch.

use baton_columns::{Column, Ints, Kernels, Selection};
use baton_functions::Grouping;

use crate::{
    Result,
    keys::{Codes, KeyTable, MISSING, run_starts},
};

/// The ids of so few groups serve as codes.
const FEW_GROUPS: usize = 1024;

/// Finds each row's group in `table`, and adds the groups that are new.
pub(super) fn find_groups(table: &mut KeyTable, key: &[Column], rows: usize, kernels: Kernels) -> Result<Grouping> {
    if kernels == Kernels::Plain {
        return Ok(Grouping::Ids(table.insert(key, rows)?));
    }
    if let Some(mut starts) = run_starts(key, rows) {
        let firsts = Selection::new(starts.clone());
        let key: Vec<Column> = key.iter().map(|column| column.take(&firsts)).collect();
        starts.push(rows as u32);
        return Ok(Grouping::Runs { groups: table.insert(&key, firsts.rows())?, starts });
    }
    let Some(codes) = Codes::of(key, rows) else {
        let (ids, count) = (table.insert(key, rows)?, table.len());
        if count > FEW_GROUPS.min(rows / 16) {
            return Ok(Grouping::Ids(ids));
        }
        let codes = Ints::of_each(&ids, 0, count as i64 - 1, i64::from);
        return Ok(Grouping::Coded { tally: codes.tally(count), codes, groups: Vec::from_iter(0..count as u32) });
    };
    let tally = codes.tally();
    let used = Codes::used(&tally);
    let mut groups = vec![MISSING; codes.count];
    for (id, &code) in table.insert(&codes.keys(&used), used.len())?.into_iter().zip(&used) {
        groups[code as usize] = id;
    }
    Ok(Grouping::Coded { codes: codes.codes, groups, tally })
}
