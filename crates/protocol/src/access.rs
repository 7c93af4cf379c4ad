//! Who may read which data, and so which runs.
//!
//! An operator restricts a folder, an S3 prefix or a database connection to groups, and a token names its holder's
//! groups. A run's record names its [`Sources`], and each request is judged by the restrictions that hold at that
//! moment. So a change of them applies to old runs too.
//!
//! A submission is judged first by names, and `baton-connectors` sees to it that no symbolic link gives a restricted file a
//! name that is not restricted. It is judged again by its [`RealPlaces`], as links, logs and catalogs lead to them.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    bounds::{MAX_RESTRICTED_BY_BYTES, MAX_SOURCE_BYTES},
    real_places::{RealPlaces, covers},
    view::Refusal,
};

/// The most connections that one run reads from.
pub(crate) const MAX_READ_CONNECTIONS: usize = 16;
const SYNTHETIC: &str = "synthetic:";
/// The place of rows that may have come from any folder, bucket or connection. Every other place is within it.
pub const ANYWHERE: &str = "";

/// For each name, and for [`EVERYONE`], the [number](revocation_number) of the last revocation.
pub type Revocations = std::collections::BTreeMap<String, u64>;

impl crate::stored::Stored for Revocations {
    type Format8 = Self;
}

/// No token has this name. Its revocation ends all earlier tokens: when a cluster is founded, and when others may have been lost.
pub const EVERYONE: &str = "*";
/// Enough for the milliseconds from 1970 to 2248.
const MOMENT_BITS: u32 = 43;

/// Revocations are ordered by the count of the catalog's term, and then by their moments. So one at the start of a term is above
/// all earlier ones, even those that are lost, and above every date. Up to feature level 12 a number was only the moment.
pub const fn revocation_number(term: u64, moment_ms: u64) -> u64 {
    term << MOMENT_BITS | revocation_moment(moment_ms)
}

/// A revocation by name has at least this moment, which was in 1987. Those before it are [marks](term_mark).
pub const FIRST_MOMENT_MS: u64 = 1 << 39;

/// What a revocation of [`EVERYONE`] has in place of a moment, if the term with this `tag` makes it as it opens.
pub const fn term_mark(tag: u64) -> u64 {
    tag % FIRST_MOMENT_MS
}

/// The moment in a revocation's number.
pub const fn revocation_moment(number: u64) -> u64 {
    number % (1 << MOMENT_BITS)
}

/// Something that only some groups may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    /// A folder, an S3 prefix or `synthetic:`, with all that is below it; or a connection.
    pub name: String,
    /// Where the folder really is. For anything else, `name` again.
    pub real_name: String,
    /// Any one of them is enough.
    pub groups: Vec<String>,
}

/// All that an operator has restricted. Where several apply, as to nested folders, each must be met.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// On reading.
    pub data: Vec<Restriction>,
    /// On a database or a catalog.
    pub connections: Vec<Restriction>,
}

/// What a run reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    /// The data root.
    pub(crate) root: String,
    /// Relative to the root. The run reads nothing but what is at or below one of them.
    pub(crate) paths: Vec<String>,
    /// The restrictions that applied at submission. If one is lifted, perhaps by mistake, only admins see the run.
    pub(crate) restricted_by: Vec<String>,
    /// The connections that it has read from, or a run whose table it reads.
    #[serde(default)]
    pub(crate) connections: BTreeSet<String>,
    /// Where its rows have come from, if `paths` do not show that. It includes what those runs have read.
    #[serde(default)]
    pub(crate) inherited: RealPlaces,
}

/// What one client may use. The default may use everything.
#[derive(Clone, Debug, Default)]
pub struct Clearance {
    /// The cluster's.
    pub restrictions: Arc<Restrictions>,
    /// The client's, or `None` if no restriction binds it.
    pub groups: Option<Arc<[String]>>,
}

impl Clearance {
    /// The sources of a new run whose inputs are at `paths` below `root`, if the client may read them.
    pub fn sources(&self, root: &str, paths: &[String]) -> Result<Sources, Refusal> {
        let mut sources = Sources::new(root, paths);
        // Even a run without files shows whether its root exists.
        let mut above = self.restrictions.data.iter().filter(|it| it.holds(Path::new(&sources.root)));
        above.try_for_each(|it| self.require(it, "the data in"))?;
        for restriction in self.restrictions.data.iter().filter(|it| it.applies_to(&sources)).collect::<Vec<_>>() {
            self.require(restriction, "the data in")?;
            sources.restricted_by.push(restriction.name.clone());
        }
        sources.check_size().map(|()| sources)
    }

    /// Notes that the run reads from a connection, if the client may.
    pub fn add_connection(&self, sources: &mut Sources, name: &str) -> Result<(), Refusal> {
        self.check_connection(name)?;
        if sources.connections.insert(name.into()) && self.restrictions.connections.iter().any(|it| it.name == name) {
            sources.restricted_by.push(name.into());
        }
        sources.check_size()
    }

    /// Notes that the rows of an `input` come from these `places`, if the client may read them. A refusal names none, as a
    /// path may hold a partition's value.
    pub fn add_places(&self, sources: &mut Sources, input: &str, places: &BTreeSet<&str>) -> Result<(), Refusal> {
        if !places.iter().all(|place| self.may_read_at(Path::new(place))) {
            let cause = "has data that is restricted to groups that you are not in";
            return Err(Refusal::Forbidden(format!("input `{input}` {cause}")));
        }
        sources.inherited.add(places);
        Ok(())
    }

    /// Notes the restrictions that a new run falls under through links, catalogs and other runs. [`ANYWHERE`] adds none, as a
    /// delivered table is itself open once they are lifted.
    pub fn note_restrictions(&self, sources: &mut Sources, real_places: &RealPlaces) -> Result<(), Refusal> {
        let Restrictions { data, connections } = &*self.restrictions;
        let places = || real_places.iter().chain(sources.inherited.iter()).filter(|it| *it != Path::new(ANYWHERE));
        let data = data.iter().filter(|it| places().any(|place| it.overlaps(place)));
        let connections = connections.iter().filter(|it| sources.connections.contains(&it.name));
        let names = Vec::from_iter(data.chain(connections).map(|it| it.name.clone()));
        sources.restrict_by(&names)
    }

    /// Whether the client may read a run with these sources.
    pub fn may_read(&self, sources: &Sources, real_places: &RealPlaces) -> bool {
        let Restrictions { data, connections } = &*self.restrictions;
        let is_known_and_met = |name: &String| {
            let mut known = data.iter().chain(connections);
            known.find(|it| it.has_name(name)).is_some_and(|it| self.meets(it))
        };
        (self.groups.is_none() || sources.restricted_by.iter().all(is_known_and_met))
            && self.meets_all(sources, real_places)
    }

    /// Whether the client meets every restriction that these sources now fall under.
    pub fn meets_all(&self, sources: &Sources, real_places: &RealPlaces) -> bool {
        self.restrictions.data.iter().all(|it| self.meets(it) || !it.applies_to(sources))
            && real_places.iter().chain(sources.inherited.iter()).all(|place| self.may_read_at(place))
            && sources.connections.iter().all(|name| self.check_connection(name).is_ok())
    }

    /// Whether there is data that the client may not read.
    pub fn is_limited(&self) -> bool {
        !self.restrictions.data.iter().chain(&self.restrictions.connections).all(|it| self.meets(it))
    }

    /// Refuses a connection that the client may not use.
    pub fn check_connection(&self, name: &str) -> Result<(), Refusal> {
        let mut applying = self.restrictions.connections.iter().filter(|it| it.name == name);
        applying.try_for_each(|it| self.require(it, "the connection"))
    }

    fn may_read_at(&self, place: &Path) -> bool {
        match place == Path::new(ANYWHERE) {
            true => !self.is_limited(),
            false => self.restrictions.data.iter().all(|it| self.meets(it) || !it.overlaps(place)),
        }
    }

    fn meets(&self, restriction: &Restriction) -> bool {
        self.groups.as_ref().is_none_or(|own| own.iter().any(|group| restriction.groups.contains(group)))
    }

    fn require(&self, restriction: &Restriction, kind: &str) -> Result<(), Refusal> {
        let Restriction { name, groups, .. } = restriction;
        let refusal = || format!("{kind} {name} is only for the group {}; your token is in none", groups.join(" or "));
        if self.meets(restriction) { Ok(()) } else { Err(Refusal::Forbidden(refusal())) }
    }
}

impl Sources {
    /// Adds those of a run with the same root.
    pub fn add(&mut self, other: &Self) -> Result<(), Refusal> {
        self.paths = Self::new(&self.root, &[&self.paths[..], &other.paths].concat()).paths;
        self.take_in(&Self { paths: Vec::new(), ..other.clone() }, &RealPlaces::default())
    }

    /// Where its rows have come from, if the paths of its inputs do not show that.
    pub fn inherited(&self) -> &RealPlaces {
        &self.inherited
    }

    fn new(root: &str, paths: &[String]) -> Self {
        let tidy = |path: &str| Path::new(path).components().collect::<std::path::PathBuf>().to_string_lossy().into();
        // Of a stream, only the folders above the first `{iteration}` are known, and of a glob those above a wildcard.
        let fixed_part = |path: &String| {
            let parts = path.split('/').filter(|part| !matches!(*part, "" | "."));
            Vec::from_iter(parts.take_while(|part| !part.contains("{iteration}") && !part.contains(['*', '?', '['])))
                .join("/")
        };
        let mut paths = Vec::from_iter(paths.iter().map(fixed_part));
        paths.sort();
        paths.dedup();
        // Made-up claims have no places within their root.
        let is_synthetic = root.starts_with(SYNTHETIC);
        if (is_synthetic && !paths.is_empty()) || json_bytes(&paths) > MAX_SOURCE_BYTES {
            paths = vec![String::new()];
        }
        let root = if is_synthetic { SYNTHETIC.into() } else { tidy(root) };
        Self { root, paths, ..Self::default() }
    }

    /// Adds all that another run has read.
    pub fn take_in(&mut self, other: &Self, real_places: &RealPlaces) -> Result<(), Refusal> {
        self.inherited.add(other.paths.iter().map(|path| Path::new(&other.root).join(path)));
        self.inherited.add(real_places.iter().chain(other.inherited.iter()));
        self.connections.extend(other.connections.iter().cloned());
        self.restrict_by(&other.restricted_by)
    }

    fn restrict_by(&mut self, names: &[String]) -> Result<(), Refusal> {
        self.restricted_by.extend_from_slice(names);
        self.restricted_by.sort();
        self.restricted_by.dedup();
        self.check_size()
    }

    fn check_size(&self) -> Result<(), Refusal> {
        if json_bytes(&self.restricted_by) > MAX_RESTRICTED_BY_BYTES {
            return Err(Refusal::Invalid("the inputs fall under too many restrictions; name fewer folders".into()));
        } else if self.connections.len() > MAX_READ_CONNECTIONS {
            return Err(Refusal::Invalid(format!("the inputs come from over {MAX_READ_CONNECTIONS} connections")));
        }
        Ok(())
    }
}

impl Restrictions {
    /// Those that a run with these sources falls under.
    pub fn over(&self, sources: &Sources, real_places: &RealPlaces) -> Self {
        let binds = |one: Self| {
            !Clearance { restrictions: one.into(), groups: Some([].into()) }.meets_all(sources, real_places)
        };
        let mut found = self.clone();
        found.data.retain(|it| binds(Self { data: vec![it.clone()], ..Self::default() }));
        found.connections.retain(|it| binds(Self { connections: vec![it.clone()], ..Self::default() }));
        found
    }

    /// Removes those that the submitter of a run with these sources has met, and that still admit all the groups that they `first` had.
    pub fn remove_met_at_submission(&mut self, sources: &Sources, first: &Self) {
        for (list, first) in [(&mut self.data, &first.data), (&mut self.connections, &first.connections)] {
            list.retain(|now| {
                let mut earlier = first.iter().filter(|it| it.has_name(&now.name)).peekable();
                let has_lost_a_group =
                    earlier.peek().is_some() && earlier.all(|it| it.groups.iter().any(|it| !now.groups.contains(it)));
                has_lost_a_group || !sources.restricted_by.iter().any(|name| now.has_name(name))
            });
        }
    }

    /// Adds those whose names it lacks, and tells whether there were any.
    pub fn add_new_names(&mut self, mut other: Self) -> bool {
        for (own, others) in [(&self.data, &mut other.data), (&self.connections, &mut other.connections)] {
            others.retain(|new| !own.iter().any(|it| it.has_name(&new.name)));
        }
        self.add(&other)
    }

    /// Adds those that it lacks, and tells whether there were any.
    pub fn add(&mut self, other: &Self) -> bool {
        let mut has_grown = false;
        for (own, others) in [(&mut self.data, &other.data), (&mut self.connections, &other.connections)] {
            let lacking = Vec::from_iter(others.iter().filter(|it| !own.contains(it)).cloned());
            has_grown |= !lacking.is_empty();
            own.extend(lacking);
        }
        has_grown
    }
}

impl Restriction {
    fn has_name(&self, name: &str) -> bool {
        Path::new(&self.name) == Path::new(name)
    }

    fn applies_to(&self, sources: &Sources) -> bool {
        sources.paths.iter().any(|path| self.overlaps(&Path::new(&sources.root).join(path)))
    }

    /// Whether it lies above `place`, or within it.
    fn overlaps(&self, place: &Path) -> bool {
        self.holds(place) || [&self.name, &self.real_name].iter().any(|name| covers(place, Path::new(name)))
    }

    fn holds(&self, place: &Path) -> bool {
        place.starts_with(&self.name) || place.starts_with(&self.real_name)
    }
}

fn json_bytes(texts: &[String]) -> usize {
    serde_json::to_vec(texts).expect("texts are plain data").len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clearance(data: &[(&str, &str)], groups: &[&str]) -> Clearance {
        let restriction = |&(name, group): &(&str, &str)| Restriction {
            name: name.into(),
            real_name: name.replace("/srv", "/mnt"),
            groups: vec![group.into()],
        };
        let restrictions = Restrictions { data: data.iter().map(restriction).collect(), connections: Vec::new() };
        Clearance { restrictions: restrictions.into(), groups: Some(groups.iter().map(|&it| it.into()).collect()) }
    }

    #[test]
    fn a_restriction_holds_however_the_input_is_spelt() {
        let outsider = clearance(&[("/srv/a/siu", "siu"), ("s3://b/siu", "siu"), ("synthetic:", "siu")], &["motor"]);
        let is_allowed = |root, path: &str| outsider.sources(root, &[path.into()]).is_ok();
        for (root, path) in [
            ("/srv/a/siu", "t/"),
            ("/srv//a/./siu/", "t"),
            ("/srv", "./a//siu/t"),
            ("/mnt/a", "siu/t"),
            ("/srv", "a"),
            ("/srv/a", "si{iteration}/t"),
            ("/srv", "a/*/t"),
            ("/srv/a", "s[i]u/t"),
            ("s3://b", "s?u/t"),
            ("s3://b", "siu/t"),
            ("s3://b/siu/", "t"),
            ("synthetic:claims=9", "claims/"),
        ] {
            assert!(!is_allowed(root, path), "{root} {path}");
        }
        assert!(is_allowed("/srv/a", "siu2/t") && is_allowed("s3://b", "days/{iteration}/"));
    }

    #[test]
    fn nested_restrictions_must_all_be_met() {
        let may =
            |groups| clearance(&[("/srv", "a"), ("/srv/x", "b")], groups).sources("/srv", &["x/t".into()]).is_ok();
        assert_eq!([may(&["a"]), may(&["b"]), may(&["a", "b"])], [false, false, true]);
    }

    #[test]
    fn an_old_run_follows_new_restrictions_and_is_not_opened_by_a_missing_one() {
        let submit = |data| clearance(data, &["a"]).sources("/srv", &["t".into()]).unwrap();
        let (open, restricted) = (submit(&[]), submit(&[("/srv", "a")]));
        let none = RealPlaces::default();
        for sources in [&open, &restricted] {
            assert!(!clearance(&[("/srv", "b")], &["a"]).may_read(sources, &none));
            assert!(
                clearance(&[("/srv", "b")], &["b"]).may_read(sources, &none)
                    && Clearance::default().may_read(sources, &none)
            );
        }
        assert!(clearance(&[], &["a"]).may_read(&open, &none) && !clearance(&[], &["a"]).may_read(&restricted, &none));
    }
}
