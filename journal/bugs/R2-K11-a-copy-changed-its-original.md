# K11: A copy of a cluster changed its original

**State:** fixed for a copy at other addresses, as the manual has it.

**Found by.** The project's own documents admitted it.

**How it showed.** A copy with the original's connection delivered to the original's tables. A copied worker's folder that was moved back brought the
copy's orders along.

**Cause.** A copy did not know that it was one.

**Fix.** A catalog that is found at other addresses is a copy's (`crates/cluster/src/site.rs`). It gets its own name in receipts, and is held like a
restored cluster: it delivers after `allow-delivery`, and only after the same rows. Its workers stamp their folders with the original's addresses, and
refuse to start with those.

**Test.** `tests/test_delivery_histories.py::test_a_copy_of_the_folders_delivers_only_on_request_and_only_after_the_same_rows`,
`tests/faults/test_copies.py::test_a_copy_names_no_worker_of_the_original_and_its_folders_cannot_go_back`.
`tests/faults/test_indistinguishable.py::test_a_copy_at_the_originals_addresses_passes_for_it` shows what is left.

**Cost.** A cluster whose catalog is moved to wholly new addresses needs `allow-delivery` once.

**Left.** A copy at the same addresses on another network is the original in all that it can see. So is one that is made by hand of folders which this
release has never opened; `baton up` notices also those.
