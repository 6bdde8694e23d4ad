# One bad value spoilt a whole array of records

The tester of clients, a model, posted a JSON array in which one text ended in half an emoji. All 100 records were rejected, with a false reason.
A `NaN` did the same. The fast decoder checks those even while it only finds the elements' ends, and on any error the body was taken for JSON Lines.

Such a body is now split by the lenient reader that files use, in a thread, and each element is judged by itself.
`test_one_bad_value_in_an_array_costs_only_its_own_record` shows it.
