//! When a catalog that may have lost writes can be believed: one rule, as pure state machines.
//!
//! The catalog orders all writes, but its disks may come back old or empty. So its contents also go, in numbered batches,
//! to **mirrors**: whole copies on workers' disks. A [`Roster`] names the mirrors of each machine, and a number `f` of spare
//! machines.
//!
//! > A batch is **confirmed** once `f + 2` mirrors have synced it, and nothing is answered from any other. A catalog that
//! > has started from its disks is **closed** until all but `f` mirrors have promised it a new term. It then goes on from the
//! > newest copy.
//!
//! Those two sets share two machines. So a confirmed write outlives every disk of the catalog and those of one machine,
//! even if they come back old and look sound. If the others that fail are empty or forgotten, it outlives `f + 1` in all,
//! unless the same workers also reach a second running catalog.
//!
//! Nothing here does I/O, reads a clock or knows what the contents are. There are two messages, and both pass through the
//! catalog. Any worker may change the [`Control`] entry, by compare-and-swap, and each [`Mirror`] publishes its [`Report`].
//! `N` is the name of a machine or a worker. `tests/model/` checks this code, and journal/the-catalogs-rule.md has the reasons.
//!
//! ```
//! use baton_mirror::{Control, Mirror, Reports, Roster};
//!
//! let roster = Roster::new([("m1", "a"), ("m2", "b")], None).unwrap();
//! let mut mirrors = ["a", "b"].map(|name| (name, Mirror::start(Default::default())));
//! let (mut control, mut reports) = (Control::default(), Reports::new());
//! control.close(1234, &reports);
//! control.found(5678, roster.clone());
//! let batch = control.cut(roster).unwrap();
//! for (name, mirror) in &mut mirrors {
//!     assert!(!control.confirm(&reports));
//!     mirror.handle_batch(&batch).unwrap();
//!     reports.insert(*name, mirror.report().clone());
//! }
//! assert!(control.confirm(&reports));
//! assert_eq!(control.confirmed(), Some(batch.position));
//! ```

mod batch;
mod control;
mod mirror;
mod opening;
mod report;
mod roster;

pub use batch::{ClusterId, Header, Position, Tag, Term};
pub use control::Control;
pub use mirror::{Mirror, Rejection};
pub use opening::{Obstacle, Source};
pub use report::{Report, Reports};
pub use roster::{Roster, spare_machines};
