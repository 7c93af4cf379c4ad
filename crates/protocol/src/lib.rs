//! Versions, markers, alignment, credit and commit, as pure state machines.
//!
//! Nothing here opens a socket, reads a clock or knows what a row is. A version's life, in the order of the modules:
//! Loop End opens it ([`ledger`]); its markers and rows go down channels ([`frame`], [`credit`]) and meet again at each
//! fan-in ([`align`]); its checkpoint ([`checkpoint`]) is copied to several machines ([`copies`]); and one write to the
//! run's [`record`] makes it saved. On a wide worker group, markers are merged on their way ([`grid`], [`relay`]).
//! Workers that hold the same rows settle which of them runs those ([`sharing`]).
//! Before all that, a run waits for its turn ([`admission`]). Readers see as much of it as is [`visible`].
//! A run that [`crashes`] workers or passes its [`quota`] is brought to a [`halt`], and one that lacks something waits in a
//! [`pause`].

pub mod access;
pub mod admission;
pub mod align;
pub mod amendments;
pub mod backoff;
pub mod backup;
pub mod batch_digests;
pub mod bounds;
pub mod checkpoint;
pub mod codec;
pub mod copies;
pub mod crashes;
pub mod credit;
pub mod cuts;
pub mod delivery;
pub mod edition;
pub mod experiments;
pub mod explanation;
pub mod failure;
pub mod frame;
pub mod gateways;
pub mod grid;
pub mod halt;
pub mod layout;
pub mod ledger;
pub mod listing;
pub mod message;
pub mod orders;
pub mod origin;
pub mod params;
pub mod partial_partitions;
pub mod pause;
pub mod provenance;
pub mod queries;
pub mod quota;
pub mod ranges;
pub mod real_places;
pub mod reasons;
pub mod record;
pub mod refreshes;
pub mod relay;
pub mod replans;
pub mod restrictions;
pub mod retry_status;
pub mod review;
pub mod saving;
pub mod sent_models;
pub mod sharing;
pub mod stored;
pub mod text;
pub mod turns;
pub mod view;
pub mod visible;

pub use baton_digest::Digest;

/// Version `i` is the state that iteration `i` uses. They count from 1.
pub type Version = u64;

/// Stands for the work before the loop, which has markers like any iteration.
pub const BEFORE_LOOP: Version = 0;

/// The last version of a run with `iterations: endless`, which it never reaches.
pub const ENDLESS: Version = 10_000_000_000_000;

/// One attempt at a run, by one set of workers. A failure ends it, and the next goes on from the last saved version.
pub type Epoch = u64;

/// A random number that names one epoch of one run. Every message of the epoch carries it, and so does the run's
/// record: a worker that wakes in an old epoch can neither be heard nor commit.
pub type Fence = u64;

/// A worker's position among the workers of an epoch.
pub type Rank = usize;
