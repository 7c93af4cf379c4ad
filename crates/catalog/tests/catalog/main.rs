//! Both catalogs, as real processes. The etcd tests need `etcd` and `etcdctl` on the path.

mod chaos;
mod cluster;
mod damage;
mod dissent;
mod diverged;
mod doubt;
mod faults;
mod full;
mod interface;
mod load;
mod outage;
mod partition;
mod rebuilt;
mod restore;
mod rush;
mod slow;
mod strangers;
mod votes;
