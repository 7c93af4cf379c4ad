"""Sources of random choices: one for workflows that cannot fail, and one that plants errors in them."""

from random import Random


class Safe(Random):
    """Leaves every expression as it is."""

    input_rows = (30, 300, 3000)

    def endanger(self, column):
        return column

    def enlarge(self, term):
        return term


class Hazardous(Safe):
    """Now and then wraps an integer column in an expression that has the same value, but fails for a few rows."""

    # The oracle for these workflows is slow.
    input_rows = (30, 100, 300)

    def __init__(self, seed):
        super().__init__(seed)
        self.rate = self.choice([0.08, 0.2, 0.4])
        # After its first error a run tracks them all. Only a lone error shows whether the first plan can miss one.
        self.most = self.choice([1, 1, 100])
        # A rule's predicate cannot name `$iteration`.
        self.in_steps = True

    def _plants(self):
        plants = self.most > 0 and self.random() < self.rate
        self.most -= plants
        return plants

    def endanger(self, column):
        if not self._plants():
            return column
        is_hit = f"{column} = {self.choice([0, 1, 2, 3, 5, 7, 10, 11, 17, 29])}"
        if self.in_steps and self.random() < 0.6:
            is_hit += f" AND $iteration = {self.randint(2, 5)}"
        return self.choice(
            [
                f"({column} // CASE WHEN {is_hit} THEN 0 ELSE 1 END)",
                f"({column} + (CASE WHEN {is_hit} THEN 9223372036854775807 ELSE -1 END + 1))",
                f"CAST(CASE WHEN {is_hit} THEN 'x' ELSE CAST({column} AS VARCHAR) END AS BIGINT)",
            ]
        )

    def enlarge(self, term):
        """Now and then makes some terms of a sum so large that three of them overflow."""
        if not self._plants():
            return term
        return f"CASE WHEN {term} % 11 = {self.randrange(11)} THEN 4000000000000000000 ELSE {term} END"
