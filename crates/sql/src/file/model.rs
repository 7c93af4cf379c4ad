//! An entry of `models`: a path, or a mapping that also says what the model's file leaves open.

use baton_models::{Choices, Rounds};
use baton_types::InputSpec;

use super::{
    Sections,
    yaml::{Shape, Yaml},
};

impl Sections {
    pub(super) fn read_model(&mut self, name: &super::Text, model: &Yaml) {
        let [path, codes, categories, rounds] = match model.shape {
            Shape::Mapping(_) => self.fields(Some(model), "a model", ["path", "codes", "categories", "rounds"]),
            _ => [Some(model), None, None, None],
        };
        let [codes, categories] = [codes, categories].map(|features| {
            features.into_iter().flat_map(|it| self.column_names(it)).map(|it| it.value.to_string()).collect()
        });
        let rounds = self.option(rounds, "rounds", "write `best` or `all`", |word| match word {
            "best" => Some(Rounds::Best),
            "all" => Some(Rounds::All),
            _ => None,
        });
        self.choices.insert(name.value.to_string(), Choices { codes, categories, rounds });

        let mut source = self.required(name, "path", path).and_then(|path| self.scalar(path, "a path"));
        if let Some(path) = source.take_if(|path| path.value.contains("{iteration}")) {
            self.diagnostics.push(path.diagnostic("a model is fixed at submission", "name one file"));
        }
        let path = source.as_ref().map_or("", |path| path.value.trim());
        self.define_input(name, InputSpec { is_model: true, ..path.into() }, source);
    }
}
