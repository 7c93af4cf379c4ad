# Its output shows every version of the dial that any operator has met, so an amendment that is lost, early, late or repeated changes all later rows.
name: dial
inputs:
  accounts: accounts.csv
loop: {iterations: 40, in_flight: 3}
state:
  dial:
    start: SELECT 0 AS n
    next: SELECT n + 1 FROM dial
carry:
  totals:
    key: [account]
    start: SELECT account, 0 AS total FROM accounts
    update: SELECT account, total + n FROM totals CROSS JOIN dial
steps:
  met: SELECT min(n) AS least, max(n) AS most, min(total) AS least_total, max(total) AS most_total FROM totals CROSS JOIN dial
sinks:
  met: {from: met}
