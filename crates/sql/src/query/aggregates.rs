//! The aggregates as DataFusion's planner sees them. It only checks their types, and never computes one.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use baton_functions::{AggregateFunction, Typing};
use datafusion_common::{Result, internal_err, plan_datafusion_err};
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility, function::AccumulatorArgs};

use super::Composite;
use crate::{sql_error::EXPECTS, types::QUOTIENT_PLACES};

/// DataFusion's own, most of which are there to be refused by name; and then those that take their place or are new.
pub(super) fn all() -> Vec<Arc<AggregateUDF>> {
    let mut all = datafusion_functions_aggregate::all_default_aggregate_functions();
    for function in all.iter_mut().filter(|function| function.name() == "avg") {
        *function = Arc::new(Mean(function.clone()).into());
    }
    let own = AggregateFunction::all().filter(|function| matches!(function.typing(), Typing::Own(_)));
    let composites = Composite::ALL.map(|composite| (composite.names()[0], &composite.names()[1..]));
    for (name, aliases) in own.map(|function| (function.name(), function.aliases())).chain(composites) {
        let aliases = aliases.iter().map(ToString::to_string).collect();
        all.push(Arc::new(
            Declared { name, aliases, signature: Signature::user_defined(Volatility::Immutable) }.into(),
        ));
    }
    all
}

/// An aggregate that has its own typing.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: &'static str,
    aliases: Vec<String>,
    signature: Signature,
}

impl Declared {
    fn types(&self, arguments: &[DataType]) -> Result<baton_functions::Signature> {
        let types = match AggregateFunction::named(self.name).map(|function| function.typing()) {
            Some(Typing::Own(types)) => types(arguments),
            _ => Composite::named(self.name).expect("no other is declared").types(arguments),
        };
        types.map_err(|expected| plan_datafusion_err!("{EXPECTS}{expected};"))
    }
}

impl AggregateUDFImpl for Declared {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        Ok(self.types(arguments)?.arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(self.types(arguments)?.result)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("`{}` is lowered, and never called", self.name())
    }
}

/// DataFusion's `avg`, with as many places for decimals as a quotient has.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Mean(Arc<AggregateUDF>);

impl AggregateUDFImpl for Mean {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(match self.0.return_type(arguments)? {
            DataType::Decimal128(_, ..QUOTIENT_PLACES) => {
                crate::edition::note("`avg` of a decimal");
                DataType::Decimal128(DECIMAL128_MAX_PRECISION, QUOTIENT_PLACES)
            }
            other => other,
        })
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("`avg` is lowered, and never called")
    }
}
