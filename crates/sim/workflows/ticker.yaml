# Each row shows the verdicts that its iteration has met, and those that the few before it have.
name: ticker
inputs:
  today: days/{iteration}/
  accounts: accounts.csv
  verdicts: {path: verdicts/, refresh: 4}
loop: {iterations: endless, in_flight: 3}
retain: {versions: 10}
carry:
  recent:
    key: [day, account]
    start: SELECT 0 AS day, account, 0 AS verdicts FROM accounts
    update: SELECT $iteration, account, n FROM accounts CROSS JOIN known
    delete: SELECT day, account FROM recent WHERE day <= $iteration - 3
steps:
  known: SELECT count(*) AS n FROM verdicts
  met: >
    SELECT (SELECT n FROM known) AS verdicts, min(day) AS oldest, count(*) AS carried, sum(verdicts) AS total,
    (SELECT count(*) FROM today) AS events FROM recent
sinks:
  met: {from: met}
