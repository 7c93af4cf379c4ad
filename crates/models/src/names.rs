//! Finds a model's features among the columns of a query.

use std::collections::HashMap;

use crate::Forest;

/// Why the features cannot be taken by name.
#[derive(Debug, PartialEq)]
pub enum Unmatched {
    /// It was trained on an array.
    Nameless,
    /// No column has the names of these features.
    Missing(Vec<usize>),
    /// A feature, and the columns that have its name.
    Ambiguous(usize, Vec<usize>),
}

impl Forest {
    /// The position of each feature's column. Case counts only where it tells columns or features apart.
    pub fn find_features(&self, columns: &[&str]) -> Result<Vec<usize>, Unmatched> {
        let names = Vec::from_iter(self.features.iter().map(|feature| &*feature.name));
        if names.contains(&"") {
            return Err(Unmatched::Nameless);
        }
        // LightGBM writes an underscore for a space.
        let saved = |name: &str| if self.library.is_lightgbm() { name.replace(' ', "_") } else { name.into() };
        let folded = |name: &str| name.replace(' ', "_").to_ascii_lowercase();
        let (exact, loose, alike) = (index(columns, saved), index(columns, folded), index(&names, folded));
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for (feature, name) in names.iter().enumerate() {
            let loosely = || loose.get(&folded(name)).filter(|_| alike[&folded(name)].len() == 1);
            match exact.get(*name).or_else(loosely).map(Vec::as_slice) {
                Some(&[column]) => found.push(column),
                Some(several) => return Err(Unmatched::Ambiguous(feature, several.into())),
                None => missing.push(feature),
            }
        }
        match missing.len() {
            0 => Ok(found),
            _ if names.iter().zip(0..).all(|(name, at)| *name == format!("Column_{at}")) => Err(Unmatched::Nameless),
            _ => Err(Unmatched::Missing(missing)),
        }
    }
}

/// The positions of the `names` with each key.
fn index(names: &[&str], key: impl Fn(&str) -> String) -> HashMap<String, Vec<usize>> {
    let mut positions = HashMap::<_, Vec<_>>::new();
    names.iter().enumerate().for_each(|(at, name)| positions.entry(key(name)).or_default().push(at));
    positions
}
