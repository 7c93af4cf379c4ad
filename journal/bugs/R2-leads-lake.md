# Leads on lake tables that were no bugs

- **Delta's `CHAR(5)` is not padded as Spark reads it.** The protocol has only `string`. The length is Spark's own note in the column's
  metadata, and Spark pads by a setting of its session. Baton gives the text that is stored.
