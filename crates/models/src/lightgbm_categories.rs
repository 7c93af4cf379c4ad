//! Which of a LightGBM model's features were a data frame's categories.
//!
//! The library's Python side ends the file with the categories of each such column, without saying which that is. Usually
//! they are the categorical features. But an ordered category counts as a number, and plain integers can be categorical.
//! So the lists go to the categorical features only if no other pairing is possible, and otherwise a workflow must say.

use serde_json::value::RawValue;

use crate::{Feature, Labels, Library, Result, builder::damaged};

/// What training saw of a feature, as `feature_infos` has it.
#[derive(Clone, Copy)]
enum Seen {
    /// It was of no use, and no tree has it.
    Nothing,
    Numbers {
        least: f64,
        most: f64,
    },
    Codes {
        most: f64,
    },
}

impl Seen {
    fn read(info: &str) -> Result<Self> {
        let numbers =
            info.trim_matches(['[', ']']).split(':').map(str::parse).collect::<std::result::Result<Vec<f64>, _>>();
        match (numbers.as_deref(), info.starts_with('[')) {
            (Ok(&[least, most]), true) => Ok(Self::Numbers { least, most }),
            (Ok(codes), false) => Ok(Self::Codes { most: codes.iter().copied().fold(0.0, f64::max) }),
            _ if info == "none" => Ok(Self::Nothing),
            _ => Err(damaged("feature_infos")),
        }
    }

    /// Whether its values may be the codes of so many categories.
    fn fits(self, categories: usize) -> bool {
        let (least, most) = match self {
            Self::Nothing => return true,
            Self::Numbers { least, most } => (least, most),
            Self::Codes { most } => (0.0, most),
        };
        least >= 0.0 && least.fract() == 0.0 && most.fract() == 0.0 && most < categories as f64
    }
}

/// Gives the `features` their labels. `rest` is what follows the trees.
pub(crate) fn add_labels(features: &mut [Feature], infos: &str, rest: &str) -> Result<Library> {
    let seen = infos.split(' ').take(features.len()).map(Seen::read).collect::<Result<Vec<_>>>()?;
    let line = |prefix: &str| rest.lines().find_map(|line| line.strip_prefix(prefix));
    let declared = line("[categorical_feature:").unwrap_or_default().split([',', ']', ' ']);
    let mut declared = Vec::from_iter(declared.filter_map(|at| at.parse().ok().filter(|at| *at < seen.len())));
    declared.sort_unstable();
    declared.dedup();

    let listed = line("pandas_categorical:");
    if listed.is_none() && !rest.trim_end().ends_with("end of parameters") {
        return Err(damaged("it lacks its end"));
    }
    let Some(lists) = serde_json::from_str::<Option<Vec<Vec<&RawValue>>>>(listed.unwrap_or("null")).map_err(damaged)?
    else {
        // Only an array's are known to be plain numbers. A `Dataset` from a binary file has forgotten its data frame.
        for (at, feature) in
            features.iter_mut().enumerate().filter(|(at, _)| listed.is_none() || !declared.contains(at))
        {
            feature.labels = matches!(seen.get(at), Some(Seen::Codes { .. })).then_some(Labels::Codes);
        }
        return Ok(Library::LightGbm);
    };
    let labels = &lists.iter().map(|list| read_labels(list)).collect::<Result<Vec<_>>>()?;
    let fits = |list: usize, at: usize| seen[at].fits(lists[list].len());
    // A number is never taken for a text, so a wrong pair with texts could not be called.
    let may_own =
        |at: usize| (0..lists.len()).filter(move |&list| !matches!(labels[list], Labels::Texts(_)) && fits(list, at));
    let rivals = Vec::from_iter((0..seen.len()).filter(|at| !declared.contains(at) && may_own(*at).next().is_some()));
    let is_possible = declared.len() == lists.len() && declared.iter().enumerate().all(|(list, &at)| fits(list, at));
    let flags_may_own = rivals.iter().flat_map(|&at| may_own(at)).any(|list| lists[list].len() <= 2);
    if !labels.is_empty() && (!is_possible || flags_may_own) {
        return Ok(Library::LightGbmUnpaired(labels.to_vec()));
    }
    declared.into_iter().zip(labels).for_each(|(at, labels)| features[at].labels = Some(labels.clone()));
    Ok(if rivals.is_empty() { Library::LightGbm } else { Library::LightGbmWithRivals(rivals) })
}

fn read_labels(list: &[&RawValue]) -> Result<Labels> {
    let texts = list.iter().map(|label| serde_json::from_str(label.get()).ok()).collect::<Option<_>>();
    texts
        .map(Labels::Texts)
        .or_else(|| Labels::of_numbers(list))
        .ok_or_else(|| "has categories that are neither all texts nor all numbers".into())
}
