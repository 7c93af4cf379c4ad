# N: part of a Kafka password was quoted to the analyst

**State:** fixed.

**Found by:** the round's opening check of security, as a lead.

**How it showed.** With `sasl.password=open&se.same=1` in a connection, a submission was refused with "`se.same` is unknown or invalid".

**Cause.** A bare `&` ends the value, and the rest was named as a property.

**Fix.** No property is named that follows one which may hold a secret, as in PostgreSQL's URLs.

**Test.** `tests/test_audit.py::test_no_part_of_a_kafka_password_is_shown`.

**Cost.** A misspelt property after a secret is not named.
