//! What calibrate found, read back from the files that it wrote.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use arrow::{
    array::{AsArray, RecordBatch, UInt64Array},
    compute::{cast, concat_batches, take_record_batch},
    datatypes::{DataType, Int64Type},
};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::show;

const REGIONS_SHOWN: usize = 6;
const CLAIMS_SHOWN: usize = 10;

/// Every row of one run.
#[derive(PartialEq)]
pub struct Findings {
    thresholds: RecordBatch,
    rules: RecordBatch,
    queue: RecordBatch,
}

impl Findings {
    pub fn read(out: &Path) -> Result<Self> {
        let read = |table| read_table(&out.join(table)).with_context(|| format!("cannot read {table} back"));
        Ok(Self {
            thresholds: read("state/thresholds")?,
            rules: read("state/rules")?,
            queue: read("sinks/review_queue")?,
        })
    }

    pub fn rows(&self) -> usize {
        self.thresholds.num_rows() + self.rules.num_rows() + self.queue.num_rows()
    }

    /// A few regions' cutoffs, over the versions.
    pub fn thresholds(&self) -> Result<show::Lines> {
        let mut histories: BTreeMap<i64, Vec<i64>> = BTreeMap::new();
        for (region, cutoff) in
            numbers(&self.thresholds, "region")?.into_iter().zip(numbers(&self.thresholds, "cutoff")?)
        {
            histories.entry(region).or_default().push(cutoff);
        }
        let rows = histories.iter().take(REGIONS_SHOWN).map(|(region, cutoffs)| {
            let (first, last) = (cutoffs[0], cutoffs[cutoffs.len() - 1]);
            vec![region.to_string(), first.to_string(), sparkline(cutoffs), last.to_string()]
        });
        let table = show::table(&["region", "first", "cutoff, version by version", "last"], rows.collect());
        Ok(show::Lines::from("The thresholds, which follow the scores for as long as the rules keep changing:")
            .and(table))
    }

    /// The highest scores of the last version.
    pub fn top_of_the_queue(&self) -> Result<show::Lines> {
        let (versions, scores) = (numbers(&self.queue, "_version")?, numbers(&self.queue, "score")?);
        let mut top: Vec<usize> = (0..versions.len()).filter(|&row| Some(&versions[row]) == versions.last()).collect();
        top.sort_by_key(|&row| std::cmp::Reverse(scores[row]));
        let top = UInt64Array::from_iter_values(top.into_iter().take(CLAIMS_SHOWN).map(|row| row as u64));
        let names = ["claim_id", "region", "provider_id", "amount_cents", "score", "cutoff", "reasons"];
        let columns = names.map(|name| self.queue.schema_ref().index_of(name));
        let shown = self.queue.project(&columns.into_iter().collect::<Result<Vec<_>, _>>()?)?;
        let table = show::rows(&take_record_batch(&shown, &top)?)?;
        Ok(show::Lines::from("The top of the final review queue, with the rules that each claim hit:").and(table))
    }
}

fn read_table(folder: &Path) -> Result<RecordBatch> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    let (mut schema, mut batches) = (None, Vec::new());
    for path in paths {
        let file = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(path)?)?;
        schema = Some(file.schema().clone());
        for batch in file.build()? {
            batches.push(batch?);
        }
    }
    Ok(concat_batches(&schema.context("it has no file")?, &batches)?)
}

fn numbers(batch: &RecordBatch, name: &str) -> Result<Vec<i64>> {
    let column = batch.column(batch.schema_ref().index_of(name)?);
    Ok(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().values().to_vec())
}

/// One bar for every other value, from the lowest to the highest.
fn sparkline(values: &[i64]) -> String {
    const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let (low, high) = values.iter().fold((i64::MAX, i64::MIN), |(low, high), &value| (low.min(value), high.max(value)));
    values.iter().step_by(2).map(|value| BARS[((value - low) * 8 / (high - low + 1)) as usize]).collect()
}
