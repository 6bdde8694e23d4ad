# Moderators were members of a crew that copied their warning

**Found by** a model that tested the detector beside release 0.6.0. Ten of thirty bots also posted the moderators' warning. The four moderators were members of the scam's group in six seeds of six, and in none on 0.6.0.

**Cause.** The scam and the warning were judged as one raid of two lines, whose accounts mix them. That raid spoke for the scam's group, with everybody who had posted either line.

**Fix.** A raid does not speak for a group with a link that already has most of its accounts. The tester proposed that rule. It does not help if those who only warn are over a fifth of them.

**Test.** The suite has none. The tester's scene over real chat went from six seeds of six to none, but three scenes over generated chat did not show the fault.
