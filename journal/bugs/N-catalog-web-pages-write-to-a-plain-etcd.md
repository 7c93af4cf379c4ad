# N-catalog-web-pages-write-to-a-plain-etcd: A web page can write to an etcd member that was started by hand

**State:** open. **Against:** P92.

**How it showed.** A page in Chromium put a key into a member that had been started with `baton catalog --members`, and with
neither `--tls` nor `--refuse-browsers`. By [S3](S3-web-pages-could-write-to-etcd.md), that is enough to get the runs' rows.
The members of `baton up --etcd` and those of a secured fleet are safe.

**Cause.** etcd carries out a request from any origin. All that it can check is the `Host`, and a page sends the same one as
`curl` does.

**Fix.** None yet. These were considered:

- `--refuse-browsers` as the default locks out every other client of the JSON gateway, such as a health check.
- A secret in each entry would stop the enrolment alone. A page could still remove every key, or add a member.
- The launcher could stand in front of the clients' port, and refuse each request with an `Origin`. That is the likely fix, but it
  changes how every call to the catalog fails, so it needs all fault tests. The peers' port would also need its TLS.

**Test.** `tests/test_servers.py::test_a_web_page_does_not_write_to_an_open_etcd`, which is expected to fail.
