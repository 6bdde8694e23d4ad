# One node that shed work ended every early pass

A model that tested stress slowed one node of six. It refused its seat in each early pass, which ended the pass for all.

A pass without that node would have other seats than the refresh, so its work would be lost. The node now takes its seat, at the pass's low priority. In its turn to lead, it asks one neighbour to start the pass. That one declines if it sheds work too, so a cluster that is short of CPU throughout makes none.

`test_a_node_that_sheds_work_does_not_end_the_others_early_pass` shows it.
