# SVT3: the manual made two wrong claims about serving (also SVT5)

**Found by** an independent tester (a model).

**SVT3.** It said to clear a colleague's move by moving the array or its group, even to the same name. `saltpan mv X X` refuses, and a group's move does not clear an array that was itself moved. It and the server's notice now say to move the array away and back.

**SVT5.** It said that xarray gets the same values as in the pool. For two packings it rounds or overflows in the pool, and a client gets the more exact values. The manual now names them.

**Tests.** `test_an_array_that_its_owner_moves_away_and_back_is_served` and `test_a_client_gets_exact_values_where_xarray_spoils_them_in_the_pool`, in `tests/serving`.
