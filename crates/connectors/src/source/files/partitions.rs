//! Folders such as `year=2026`, which stand for a column that has one value in all files below them.

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, Field, Schema};
use percent_encoding::percent_decode_str;

use crate::{File, InputError, InputSpec, error::Result, file::Partition, format, source::Survey};

/// What Hive, Spark, DuckDB, pyarrow and Polars write for NULL.
const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

pub(super) fn is_folder(name: &str) -> bool {
    name.find('=').is_some_and(|position| position > 0)
}

/// Gives each of the `files` the values of the folders between `top` and itself. All must have the same columns.
pub(super) fn assign(top: &str, files: &mut [File]) -> Result<()> {
    for file in files.iter_mut() {
        file.part.partition = values(&file.path, folders(top, &file.path))?;
    }
    let differ = |one: &File, other: &File| !one.part.partition_columns().eq(other.part.partition_columns());
    let Some([one, other]) = files.array_windows().find(|[one, other]| differ(one, other)) else { return Ok(()) };
    let [one, other] = [one, other].map(|file| match Vec::from_iter(folders(top, &file.path)).join("/") {
        none if none.is_empty() => format!("`{}` is in none", file.path),
        folders => format!("`{}` is in the partition folder `{folders}`", file.path),
    });
    Err(InputError::path(top, format!("has partition folders that disagree: {one}, and {other}; move one of them")))
}

fn folders<'a>(top: &str, file: &'a str) -> impl Iterator<Item = &'a str> {
    file[top.len()..].rsplit_once('/').map_or("", |(folders, _)| folders).split('/').filter(|name| is_folder(name))
}

fn values<'a>(file: &str, folders: impl Iterator<Item = &'a str>) -> Result<Partition> {
    let mut partition = Partition::new();
    for (name, value) in folders.filter_map(|folder| folder.split_once('=')) {
        let unescape = |text| match percent_decode_str(text).decode_utf8() {
            Ok(text) => Ok(text.into_owned()),
            Err(_) => {
                Err(InputError::path(file, "is in a partition folder whose escapes are not UTF-8; write `%` as `%25`"))
            }
        };
        let name = unescape(name)?;
        if partition.iter().any(|(earlier, _)| *earlier == name) {
            return Err(InputError::path(file, format!("is in two partition folders for the column `{name}`")));
        }
        partition.push((name, Some(unescape(value)?).filter(|value| value != NULL)));
    }
    Ok(partition)
}

/// Adds the partition columns to the survey of the files' own. If the files have one of them too, as those of Polars do,
/// it keeps its place and its type. Its values are the folders', unless it is [shadowed](super::shadowed).
pub(super) fn add_columns(survey: &mut Survey, spec: &InputSpec, files: &[File]) -> Result<()> {
    let mut fields = survey.schema.fields().to_vec();
    for (level, name) in files.iter().take(1).flat_map(|file| file.part.partition_columns()).enumerate() {
        let mut seen = BTreeSet::new();
        let values = files.iter().filter_map(|file| Some((&*file.path, file.part.partition[level].1.as_deref()?)));
        let values = Vec::from_iter(values.filter(|(_, value)| seen.insert(*value)));
        let misfit = |data_type: &DataType| {
            let field = Field::new(name, data_type.clone(), true);
            let (path, value) =
                values.iter().find(|(_, value)| format::parse_text(value, &field, spec, None).is_none())?;
            Some(format::misfit_of_text(path, value, &field, spec))
        };

        let position = fields.iter().position(|field| field.name() == name).unwrap_or(fields.len());
        let stored = fields.get(position).map(|field| field.data_type()).filter(|stored| !stored.is_null());
        let typed = match spec.declared(name).or(stored.filter(|stored| misfit(stored).is_none())) {
            Some(known) => misfit(known).map_or(Ok((known.clone(), None)), Err),
            None => format::survey_texts(name, &values, spec).map_err(|objection| *objection),
        };
        let mapping = &mut survey.mapping;
        mapping.optional.remove(name);
        mapping.objections.remove(name);
        mapping.date_formats.remove(name);
        let (data_type, format) = typed.map_err(|it| mapping.object(name, it)).unwrap_or((DataType::Utf8, None));
        mapping.date_formats.extend(format.map(|format| (name.into(), format)));
        if let Some(difference) = format::other_spelling(name, fields.iter().map(|field| field.name().as_str())) {
            return Err(InputError::columns(&files[0].path, difference));
        }
        fields.splice(position..fields.len().min(position + 1), [Field::new(name, data_type, true).into()]);
        survey.variety.resize(fields.len(), None);
        survey.variety[position] = Some(values.len().max(1) as u64);
        survey.ranges.resize(fields.len(), None);
    }
    survey.schema = Schema::new(fields);
    Ok(())
}

pub(super) fn misfit(path: &str, field: &Field, value: &str) -> InputError {
    let (name, data_type) = (field.name(), field.data_type());
    InputError::columns(path, format!("`{name}` is {data_type}, but its partition has `{value:.60}`"))
}
