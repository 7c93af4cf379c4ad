# `baton up --etcd` needed a name that another user could have

**State:** fixed.

**Found by:** the review of the fix for S6.

**How it showed.** After the cluster's folder was given to another user, its etcd did not start: `File exists`.

**Cause.** The folder of etcd's socket had one predictable name among the shared temporary files, and only its first user could remove it.

**Fix.** The name ends at random. A member removes those of its earlier folders that it may.

**Test.** `tests/test_other_users.py::test_a_cluster_is_handed_from_one_plain_user_to_another`.

**Cost.** A member that is down leaves one small folder there.
