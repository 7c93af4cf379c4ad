# The queries of the outside suites that Baton does not answer, under the reason. A reason is a regular expression that
# the message must match: `refused` is by `baton check`, and `fails` is in mid-run.
# Two selected columns have the same name.
"refused: .*two columns are called":
  - random_aggregates_slt_good_0_33934
  - random_aggregates_slt_good_0_45063
  - random_aggregates_slt_good_0_73144
  - random_expr_slt_good_0_22653
  - random_expr_slt_good_0_54221
  - random_expr_slt_good_0_83209
