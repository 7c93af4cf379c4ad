# S3: A web page could write to the etcd of a local cluster

**State:** fixed. **Against:** P92.

**How it showed.** Blind requests from another origin enrolled a stranger's worker, which was then sent the runs' rows.

**Cause.** etcd carries out a request from any origin, and `--cors` only hides the answer. By reading, a page could also
remove every key or add a member, and by DNS rebinding it could reach the peers' port, which checks no `Host`.

**Fix.** `baton up` gives its members `--refuse-browsers` (`catalog/src/launcher/browsers.rs`). The clients' port then takes
only the `Host` `[baton]`, which no URL can have. The peers' port has TLS with a certificate that etcd signs itself, which a
browser refuses. A secret in the keys, or a signature on each entry, would have stopped the enrolment alone.

**Test.** `tests/test_servers.py::test_a_web_page_gets_nowhere_at_the_etcd_of_a_local_cluster`. It sends what a browser
would. [An independent check](attempts-security.md) has tried Chromium too.

**Cost.** The members' URLs, which etcd keeps on disk, are now `https`. So the folder of an earlier `baton up --etcd` cannot
be used. Other clients of the JSON gateway must send that `Host`.

Members that are started by hand were [mended later](N-catalog-web-pages-write-to-a-plain-etcd.md).
