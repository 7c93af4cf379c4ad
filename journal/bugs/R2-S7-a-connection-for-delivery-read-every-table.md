# S7: a connection for delivery read every table (K16)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** An operator had given a connection for a review queue. After an upgrade, any analyst could read the table `payroll` through it.

**Cause.** Every connection also served inputs, and no setting told the two uses apart.

**Fix.** A secured cluster reads only through the connections that `BATON_READABLE_POSTGRES` names. That holds for submissions, forks and refreshes,
and for admins too.

**Test.** `tests/test_secured_postgres.py::test_a_connection_for_delivery_is_not_thereby_open_for_reading`.

**Cost.** An operator whose analysts read from PostgreSQL must set the variable in the upgrade. Until then a run that refreshes such an input waits,
and says why.
