# H25: An S3 key with two slashes was taken for an outage

**State:** fixed. **Against:** P13, P48.

**How it showed.** A batch had the key `days/2//part.csv`. The run went from epoch to epoch for ever.

**Cause.** Every error without an HTTP status counted as transient, also the library's refusal of a key in a listing.

**Fix.** That error refuses the folder, and names the key.

**Test.** `tests/test_s3.py::test_a_folder_is_never_read_in_part`.

**Cost.** None known.
