# The local time of this timestamp is beyond the calendar.
name: odd_timestamp_to_postgres
loop: {iterations: 1}
steps:
  s: |
    SELECT arrow_cast(8210266876799, 'Timestamp(Second, Some("+23:00"))') AS x
sinks:
  o: {from: s, postgres: {connection: db}}
---
outcome: finished
delivery: 'the database says|"version": 1'
