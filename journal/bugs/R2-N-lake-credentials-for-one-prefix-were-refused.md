# Credentials for one prefix of the data root could not read it

**State:** fixed.

**Found by** the review of the fix for A21, which caused it.

**How it showed.** The workers might list only `lake/fraud/*` of the data root `lake/`. Every submission was refused.

**Cause.** The search for a log above an input excused `AccessDenied` only outside the data root.

**Fix.** It is also excused if the input can be listed, and the folder that would hold the log cannot. A closed log in an open folder is an error.

**Test.** `tests/lake/test_lookups.py::test_credentials_may_be_for_one_prefix_of_the_data_root`.

**Cost.** Two more listings for each refusal. Credentials for just one partition of a table read it as plain files, as in a42355aa.
