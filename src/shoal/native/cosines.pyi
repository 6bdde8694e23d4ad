from shoal.arrays import Array

def above(
    least: float,
    only_earlier: bool,
    asked: Array,
    column_starts: Array,
    rows: Array,
    values_by_column: Array,
    row_starts: Array,
    columns: Array,
    values_by_row: Array,
    norm: Array,
    one: Array,
    other: Array,
    cosine: Array,
    /,
) -> int:
    """Lists each `asked` column with every other whose cosine with it is above `least`, and gives the number of pairs.

    The matrix is given twice, by column and by row, with 32-bit indices. `norm` has each column's.
    With `only_earlier`, each row's columns must be in order, and the others are only those before the asked one.
    """
