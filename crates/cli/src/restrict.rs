//! The options that give data and connections to groups.

use anyhow::{Context, Result, ensure};
use baton_connectors::AllowedRoots;
use baton_protocol::{
    delivery::is_valid_connection,
    restrictions::{Restriction, Restrictions},
};
use baton_security::is_valid_name;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct Restrict {
    // Both restrictions are off by default. They keep data and databases from users outside a group; their cost was not
    // measured. They are off as only the operator knows the groups. Turn them on where not every analyst may see all
    // the data. See journal/access.md.
    /// Only tokens of these groups may read what is below this folder or prefix, and the runs that read it. Give it once
    /// for each. It holds until `baton lift`
    #[arg(long, value_name = "ROOT=GROUP,...")]
    restrict_data: Vec<String>,
    /// Only tokens of these groups may use this connection, to PostgreSQL or an Iceberg catalog. Give it once for each
    #[arg(long, value_name = "NAME=GROUP,...")]
    restrict_postgres: Vec<String>,
}

impl Restrict {
    /// Checks the options against the `roots`.
    pub fn apply(&self, is_secured: bool, roots: Option<&AllowedRoots>) -> Result<Restrictions> {
        let mut restrictions = Restrictions::default();
        let Some(roots) = roots.filter(|_| is_secured) else {
            ensure!(
                *self == Self::default(),
                "only a secured cluster has groups; give a worker --tls, or `up` --secure"
            );
            return Ok(restrictions);
        };
        for option in &self.restrict_data {
            let (root, groups) = parse(option).context("check --restrict-data")?;
            let (name, real_name) = roots.locate(root).context("check --restrict-data")?;
            add(&mut restrictions.data, Restriction { name, real_name, groups, lifted_at_ms: None })?;
        }
        for option in &self.restrict_postgres {
            let (name, groups) = parse(option).context("check --restrict-postgres")?;
            ensure!(is_valid_connection(name), "--restrict-postgres takes a connection's name, in lower case");
            add(
                &mut restrictions.connections,
                Restriction { name: name.into(), real_name: name.into(), groups, lifted_at_ms: None },
            )?;
        }
        Ok(restrictions)
    }

    /// These options, but those of `earlier` for a kind that is left out.
    pub fn or(&self, earlier: &Self) -> Self {
        let pick = |new: &Vec<String>, old: &Vec<String>| if new.is_empty() { old.clone() } else { new.clone() };
        Self {
            restrict_data: pick(&self.restrict_data, &earlier.restrict_data),
            restrict_postgres: pick(&self.restrict_postgres, &earlier.restrict_postgres),
        }
    }

    /// The options that give these, in a form that means the same from any working folder.
    pub fn of(restrictions: &Restrictions) -> Self {
        let options =
            |all: &[Restriction]| all.iter().map(|it| format!("{}={}", it.name, it.groups.join(","))).collect();
        Self { restrict_data: options(&restrictions.data), restrict_postgres: options(&restrictions.connections) }
    }

    /// Leaves out the options that give these.
    pub fn remove(&mut self, restrictions: &Restrictions) {
        let stays =
            |option: &String| !parse(option).is_ok_and(|(name, _)| restrictions.iter().any(|it| it.goes_by(name)));
        self.restrict_data.retain(stays);
        self.restrict_postgres.retain(stays);
    }

    /// For a worker's command line.
    pub fn arguments(&self) -> impl Iterator<Item = &str> {
        let data = self.restrict_data.iter().flat_map(|option| ["--restrict-data", option]);
        data.chain(self.restrict_postgres.iter().flat_map(|option| ["--restrict-postgres", option]))
    }
}

/// A folder's name may have `=` in it, and a group's may not.
fn parse(option: &str) -> Result<(&str, Vec<String>)> {
    let parts = option.rsplit_once('=').filter(|(_, groups)| groups.split(',').all(is_valid_name));
    let (name, groups) = parts.context("it must end in `=` and the names of groups, with commas between them")?;
    Ok((name, groups.split(',').map(String::from).collect()))
}

/// Two lists for one thing could mean either of them or both.
fn add(all: &mut Vec<Restriction>, new: Restriction) -> Result<()> {
    let is_first = all.iter().all(|other| other.real_name != new.real_name);
    ensure!(is_first, "{} is restricted twice; name all its groups at once, with commas between them", new.name);
    all.push(new);
    Ok(())
}
