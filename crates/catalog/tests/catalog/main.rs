//! Both catalogs, as real processes. The etcd tests need `etcd` on the path.

mod cluster;
mod faults;
mod interface;
mod load;
