# Bad lines filled a node

The tester of stress, a model, posted 56 bodies of 1 MiB at once, each a column of numbers, and a node of 2 GiB was killed. A bad line of two
bytes takes a hundred times that as a rejection, and rejections were bounded only for each request.

All requests now share room for twice what one may have, and past it a request gets 503. A request keeps its share until its answer has been
read, since an unread answer is as large. Its first hundred bad lines need no room, so a relay with a stray line is not held up by somebody
else's wrong file. `test_rejections_are_bounded_over_all_requests_until_they_have_been_read` shows it.
