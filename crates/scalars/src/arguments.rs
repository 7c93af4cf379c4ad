//! A call's arguments, row by row, and the ways to make its result. A constant is not repeated.

use std::{collections::HashMap, fmt::Display, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, ListBuilder, PrimitiveBuilder, StringBuilder},
    compute::cast,
    datatypes::{ArrowPrimitiveType, DataType},
};
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs};

/// So many different patterns of one batch are kept compiled.
const MOST_COMPILED: usize = 64;

/// What a row gives: a value, NULL, or why it fails.
pub(crate) type Outcome<T> = Result<Option<T>, String>;

/// The value of an option. If it has none, the row's result is NULL.
macro_rules! known {
    ($value:expr) => {
        match $value {
            Some(value) => value,
            None => return Ok(None),
        }
    };
}
pub(crate) use known;

pub(crate) struct Argument {
    pub array: ArrayRef,
    /// All ones, or zero for a constant.
    mask: usize,
}

impl Argument {
    /// Where the array has a row's value.
    #[inline]
    pub fn place(&self, row: usize) -> usize {
        row & self.mask
    }

    /// The same rows with other values.
    pub fn with(&self, array: ArrayRef) -> Self {
        Self { array, mask: self.mask }
    }

    pub fn texts<'a>(&'a self) -> impl Fn(usize) -> Option<&'a str> + Copy {
        let texts = self.array.as_string::<i32>();
        move |row| texts.is_valid(self.place(row)).then(|| texts.value(self.place(row)))
    }

    pub fn values<T: ArrowPrimitiveType>(&self) -> impl Fn(usize) -> Option<T::Native> + Copy {
        let values = self.array.as_primitive::<T>();
        move |row| values.is_valid(self.place(row)).then(|| values.value(self.place(row)))
    }
}

pub(crate) struct Arguments {
    name: &'static str,
    pub all: Vec<Argument>,
    pub rows: usize,
    pub result: DataType,
}

impl std::ops::Index<usize> for Arguments {
    type Output = Argument;

    fn index(&self, at: usize) -> &Argument {
        &self.all[at]
    }
}

impl Arguments {
    pub fn new(name: &'static str, call: ScalarFunctionArgs) -> Result<Self> {
        let argument = |value: ColumnarValue| {
            let mask = if let ColumnarValue::Scalar(_) = value { 0 } else { usize::MAX };
            let array = if let ColumnarValue::Array(array) = value { array } else { value.into_array(1)? };
            Ok(Argument { array: cast(&array, &baton_types::in_plan(array.data_type()))?, mask })
        };
        let (rows, result) = (call.number_rows, call.return_field.data_type().clone());
        Ok(Self { name, all: call.args.into_iter().map(argument).collect::<Result<_>>()?, rows, result })
    }

    pub fn error(&self, cause: impl Display) -> DataFusionError {
        DataFusionError::Execution(format!("`{}` {cause}", self.name))
    }

    /// The texts of an argument that may be left out.
    pub fn texts_or<'a>(&'a self, at: usize, default: &'a str) -> impl Fn(usize) -> Option<&'a str> + Copy {
        let texts = self.all.get(at).map(Argument::texts);
        move |row| texts.map_or(Some(default), |texts| texts(row))
    }

    /// Compiles the patterns that `key` gives. A call for no rows is a trial, and fails if its constants do not compile.
    pub fn patterns<K, T, Key: Fn(usize) -> Option<K>, Compile: Fn(K) -> Result<T, String>>(
        &self,
        from: &[usize],
        key: Key,
        compile: Compile,
    ) -> Result<Patterns<K, T, Key, Compile>> {
        let is_constant = from.iter().filter_map(|&at| self.all.get(at)).all(|it| it.mask == 0);
        if let Some(key) = (self.rows == 0 && is_constant).then(|| key(0)).flatten() {
            compile(key).map_err(|cause| self.error(cause))?;
        }
        Ok(Patterns { key, compile, is_constant, places: HashMap::new(), compiled: Vec::new() })
    }

    #[inline]
    pub fn values<T: ArrowPrimitiveType>(&self, mut each: impl FnMut(usize) -> Outcome<T::Native>) -> Result<ArrayRef> {
        let mut values = PrimitiveBuilder::<T>::with_capacity(self.rows).with_data_type(self.result.clone());
        for row in 0..self.rows {
            values.append_option(each(row).map_err(|cause| self.error(cause))?);
        }
        Ok(Arc::new(values.finish()))
    }

    #[inline]
    pub fn flags(&self, each: impl FnMut(usize) -> Outcome<bool>) -> Result<ArrayRef> {
        let flags: Result<BooleanArray, _> = (0..self.rows).map(each).collect();
        Ok(Arc::new(flags.map_err(|cause| self.error(cause))?))
    }

    /// `each` writes a row's text.
    #[inline]
    pub fn texts(&self, mut each: impl FnMut(usize, &mut String) -> Outcome<()>) -> Result<ArrayRef> {
        let (mut texts, mut text) = (StringBuilder::with_capacity(self.rows, 8 * self.rows), String::new());
        for row in 0..self.rows {
            text.clear();
            texts.append_option(each(row, &mut text).map_err(|cause| self.error(cause))?.map(|()| &text));
        }
        Ok(Arc::new(texts.finish()))
    }

    /// `each` appends the items of a row's list.
    #[inline]
    pub fn lists(&self, mut each: impl FnMut(usize, &mut StringBuilder) -> Outcome<()>) -> Result<ArrayRef> {
        let mut lists = ListBuilder::with_capacity(StringBuilder::new(), self.rows);
        for row in 0..self.rows {
            let outcome = each(row, lists.values()).map_err(|cause| self.error(cause))?;
            lists.append(outcome.is_some());
        }
        Ok(Arc::new(lists.finish()))
    }
}

/// The compiled patterns, formats or paths of one batch.
pub(crate) struct Patterns<K, T, Key, Compile> {
    key: Key,
    compile: Compile,
    is_constant: bool,
    places: HashMap<K, usize>,
    compiled: Vec<T>,
}

impl<K: Copy + Eq + std::hash::Hash, T, Key: Fn(usize) -> Option<K>, Compile: Fn(K) -> Result<T, String>>
    Patterns<K, T, Key, Compile>
{
    #[inline]
    pub fn of(&mut self, row: usize) -> Outcome<&mut T> {
        if self.is_constant && !self.compiled.is_empty() {
            return Ok(self.compiled.first_mut());
        }
        let key = known!((self.key)(row));
        if !self.places.contains_key(&key) {
            if self.compiled.len() == MOST_COMPILED {
                self.compiled.clear();
                self.places.clear();
            }
            self.compiled.push((self.compile)(key)?);
            self.places.insert(key, self.compiled.len() - 1);
        }
        Ok(Some(&mut self.compiled[self.places[&key]]))
    }
}

/// The beginning of a text, for a message.
pub(crate) fn shown(text: &str) -> String {
    let end = text.floor_char_boundary(60);
    format!("'{}{}'", &text[..end], if end < text.len() { "..." } else { "" })
}
