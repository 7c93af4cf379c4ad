# N-catalog-web-pages-write-to-a-plain-etcd: A web page could write to an etcd member that was started by hand

**State:** fixed. **Against:** P92.

**How it showed.** A page in Chromium put a key into a member that had been started with `baton catalog --members`, and with
neither `--tls` nor `--refuse-browsers`. By [S3](S3-web-pages-could-write-to-etcd.md), that is enough to get the runs' rows.
The members of `baton up --etcd` and those of a secured fleet are safe.

**Cause.** etcd carries out a request from any origin. All that it can check is the `Host`, and a page sends the same one as
`curl` does.

**Fix.** The launcher has the clients' port itself, and relays it to etcd, which listens at a random loopback address
(`catalog/src/launcher/browsers.rs`). It ends a connection with a 403 at the first `Origin`, which a browser puts on every POST and every
request for a WebSocket. `curl` and `etcdctl` work as before. The peers' port now always has TLS.

**Test.** `tests/test_servers.py::test_a_web_page_does_not_write_to_an_open_etcd`. It sends what a browser would. Chromium was not tried again.

**Cost.** One more hop on the member's machine, unless it has `--tls` or `--refuse-browsers`. Not measured. The members' URLs, which etcd
keeps on disk, are now `https`.

**Attempts that failed.** `--refuse-browsers` as the default would lock out every other client of the JSON gateway, such as a health check.
etcd does listen on a Unix socket, but one in the member's folder would break tools that copy it for a backup.
