# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and why one was chosen. An entry
says what was true when it was written, and [the manual](../README.md#documents) says what is true now. Entries about single bugs are in
[bugs/](bugs/README.md).

Most of release 0.7.0 entered the history as one large commit, c951251b, and its small steps before that were lost. An entry may name such a step, which git
then cannot show. The name still tells which figures came from one build, but the code of a design that lost in that time has gone.

## The whole design

- [Against the first version](first-version.md)
- [Users, lanes and seats: sharing a failed node's work, and growing](lanes-and-seats.md)
- [Aligning users across relays and names](user-alignment.md)
- [Name tables](name-tables.md)
- [Quick results: tiles, and the versions between them](quick-results.md)
- [The faster refresh on real machines](faster-on-real-machines.md)
- [The refresh on 100 and 400 machines](proof-at-scale.md)
- [One exact summary, solved block by block](summary.md)
- [Merging once, or in rounds](merging.md)
- [Sums across 400 machines](sums.md)
- [The analysis's hops, bytes and CPU](depth.md)
- [Which C to keep, and the rules back in Python](native-modules.md)
- [One migration, and rolling upgrades only from the last release](one-migration.md)
- [Migrate once, and delete the gates](migrations.md)
- [Simulating the node that ships](whole-nodes.md)

## The refresh

- [Where the time goes on 400 machines](where-the-time-goes.md)
- [A refresh that no node holds up](hedging.md)
- [A courier for the refresh](courier.md)
- [The heads, and the rest of a refresh's second half](heads.md)
- [What a node does beside a refresh](node-beside-a-refresh.md)
- [What a read costs a lane, and the refresh](reads-beside-the-refresh.md)
- [From the close to Tucker3: work in the waits](work-in-waits.md)
- [Replicas of a seat](replicas.md)
- [Sums on a star of reducers](star.md)
- [Fewer rounds that need every lane](fewer-rounds.md)
- [One scheduler, in which no job ends another](scheduler.md)
- [What a reissue costs](reissues.md)
- [What held up the new refresh on 400 machines](tuning.md)
- [What is left after the close](after-the-close.md)
- [A live event](live-event.md)

## Saving, sealing and the ledger

- [Who owns a window](rotation.md)
- [Routing: two hops on a grid, or straight to the owner](routing.md)
- [Hubs: a few calls a convoy, however wide the grid](hubs.md)
- [Cheaper ingest: native quotas, convoys and log files, and where a node's own process spends its time](cheaper-ingest.md)
- [A backfill of many relays, once every sighting is saved](backfill-in-step.md)
- [Records as blobs](blobs.md)
- [A restart, then another failure](catching-up.md)
- [A backlog must not cost more memory than the chat that it holds](backlogs.md)
- [Collecting a backlog](collecting-backlog.md)
- [Reading a request's body, and filling a disk](request-bodies.md)
- [The ledger: one clerk for SQLite, and etcd members that distrust their disks](ledger.md)
- [Going on from one etcd member](recovery.md)
- [Reading hundreds of lanes from a distant ledger](ledger-batches.md)
- [Settings that change while the cluster runs](changing-settings.md)
- [Backups while running, and upgrades with a way back](backup-and-upgrade.md)
- [Two additions were written below format level 4](additions-below-level-4.md)
- [Saving every relay with its message](saved-sightings.md)
- [Sealed windows as columns](sealed-columns.md)
- [Segments: which windows have a name or a word](segments.md)
- [Sealing from a crew's last survivor](last-survivor.md)
- [Only an admin gives up uncounted messages](giving-up-ranges.md)
- [Keeping one range while the rest expires](held-ranges.md)
- [Manifests and packs: keeping a month of windows](manifests.md)
- [A month of use](a-month-of-use.md)
- [A calendar that does not grow](small-calendar.md)
- [Telling read errors and torn writes from damage](read-errors-are-not-damage.md)
- [Every place that deletes, overwrites or ignores a failure](what-may-be-deleted.md)
- [Leads on disks that showed no bug](leads-on-disks.md)
- [A quota that stops an abuser, and not a busy hour](busy-hours.md)
- [Checksums in the ledger's values](ledger-checksums.md)

## Counting

- [Getting every acknowledged message into a result](every-message.md)
- [When two records are one message, and whose time counts](same-message.md)
- [Copies: send every one, or offer a hash first](copies.md)
- [Earlier copies: how far back a range looks](earlier-copies.md)
- [Texts that are nearly the same, under one id](alike-texts.md)
- [When to count: as each window seals, or at the period's end](when-to-count.md)
- [A clock that is wrong by hours](far-clocks.md)
- [Findings on clocks are stored once](clocks-are-found-once.md)
- [Freed names, and what to call their former holders](freed-names.md)
- [Looking up a name that is newer than the group](newer-names.md)
- [Renames within a second](quick-renames.md)
- [Five ways in which coverage is not exact](coverage-is-not-exact.md)
- [Counting by who reported each message](five-rules.md)
- [Counting under load, and over weeks](counting-under-load.md)
- [Watermarks: which relays had been delivered](watermarks.md)
- [Ids as they were sent](ids-as-sent.md)
- [Renewing the aliases of those who speak](renewing-aliases.md)
- [Taking a clock's error off a message that nobody else saw](taking-off-a-clocks-error.md)

## The detector

- [Keywords](keywords.md)
- [What the screen keeps, and how it is weighed](detection-screen.md)
- [From a component to its members](detection-confirm.md)
- [Telling groups from crowds](detection-verdicts.md)
- [Ranges that slide, and groups with the same words](detection-ranges.md)
- [Hard groups in large networks](detection-large.md)
- [Long ranges](long-ranges.md)
- [Long results on the cluster](long-results.md)
- [The long detector](long-detector.md)
- [Long results at Lanternet's size](long-results-at-size.md)
- [Queries in parts](queries-in-parts.md)
- [Loud senders](loud-senders.md)
- [A fitted judge in place of the rules](judge.md)
- [Teaching the judge real floods and busy rooms](judge-history-and-rooms.md)
- [A member has evidence of their own](own-evidence.md)
- [Bounded matching, and cheaper confirming](bounded-matching.md)
- [Staged talks, and strangers who turn on one user](staged-talks.md)
- [Links are read as a browser opens them](links-as-a-browser-opens-them.md)
- [People who quote a raid](quoters.md)
- [Floods that are most of a range](large-floods.md)
- [The groups cover what the judge accepted, and a raid is judged whole](cover.md)
- [Nobody is a member on plain words alone](marks.md)
- [The search by facts](search-by-facts.md)
- [Facts accuse nobody](facts-accuse-nobody.md)

## Faults and overload

- [Where a failed node's senders go](fail-over.md)
- [A cluster that stalls must say so](health.md)
- [A node that is bad but not dead, and a link that fails by itself](bad-nodes.md)
- [A dead, paused or slow worker: restart, or hedge](slow-workers.md)
- [A saturated cluster fell to a crawl](overload.md)
- [From a period's end to a readable result, on one site and across regions](regions.md)
- [Simulating the protocol](simulator.md)
- [Checking the promises from outside](fault-trials.md)
- [An oracle that knows the truth, and none of the rules](truth-oracle.md)
- [Promises and their tests](promises-and-their-tests.md)
- [Outage drills on real machines](outage-drills.md)
- [One agreed view of who is usable](the-view.md)
- [A refresh while nodes restart, and a lead in a split](churn.md)
- [Starting without dialling everybody](bounded-start.md)
- [A lasting group must cost no more in its thirtieth range than in its second](lasting-groups.md)
- [One supervisor for a node's endless loops](supervised-duties.md)
- [Fault trials on a slow machine](trials-on-slow-machines.md)
- [Two trials that failed on a slower machine](trials-that-ran-out-of-time.md)
- [Admission under overload](admission.md)
- [Full runs of the tests, and why they failed](full-runs.md)

## Speed and size

- [The figures of release 0.1.0](figures-0.1.0.md)
- [The shorter refresh on 400 machines](four-hundred-machines.md)
- [Faults on a hundred nodes of one machine](hundred-nodes.md)
- [From 319 machines to 400 and 1,000](thousand-machines.md)
- [A third off a seat's CPU](seat-cpu.md)
- [Seats as child processes, and failure that is seen and not inferred](seat-processes.md)
- [One node on every core](every-core.md)
- [The last window, in instalments](last-window.md)
- [A shorter path through the index and the screen](screen-speed.md)
- [Mending the index and the counts](mended-index.md)
- [Early passes, in processes that keep their work](early-pass.md)
- [One budget of memory](memory-budget.md)
- [The cost of a node with little to do](idle-cost.md)
- [A central run on every core](central-cores.md)
- [Analyze on nodes](analyze-on-nodes.md)
- [The commands on large inputs](large-inputs.md)
- [What the fixes of 0.4.0 cost](cost-of-the-fixes.md)
- [Making the tests faster](faster-tests.md)

## Casework, access and erasure

- [Keeping a group's id](group-ids.md)
- [Evidence on demand](evidence.md)
- [Verdicts that know what they were given on, and cases that outlast their messages](cases-that-last.md)
- [Rulings, filters and look-ups that do not mislead](casework-conflicts.md)
- [Access that can be taken away](access.md)
- [Single sign-on](sign-on.md)
- [A host that has left must open nothing](revoked-hosts.md)
- [Erasing a person](erasing.md)
- [Who is erased](who-is-erased.md)
- [A verdict covers the people who were shown](whom-a-verdict-covers.md)
- [A verdict and its event are one write](verdict-events.md)
- [Watching every message without a collector](watches.md)
- [Exact search without pooling messages](search.md)
- [Reads whose work follows their answer](row-index.md)
- [A benign rule reads the messages](benign-rules.md)
- [The console acts on what it shows, as the person whom it names](console-acts-on-what-it-shows.md)
- [What must outlive an alias, and what a late one may change](what-outlives-an-alias.md)
- [One record for each group](group-records.md)
- [One queue for all retained groups](queue.md)
- [A verdict that takes in newcomers](newcomers.md)
- [Groups that analysts make](made-groups.md)
- [Names stay out of the ledger's files, because their values are encrypted](names-out-of-the-ledger.md)
- [A pool has an id of its own](pools.md)
- [The console shows the node's preview, and works out nothing itself](console-previews.md)
- [The hashes of erased names, under a key](erased-hashes-under-a-key.md)
- [Erased names in the browser](erased-names-in-the-browser.md)
- [Finding a room whatever its capitals](rooms-in-any-case.md)
- [What a rule decided is in the group's record](rule-decisions-in-records.md)
- [One log of decisions about people](one-log-of-decisions.md)
- [Who a decision is about, when a rename arrives late](late-renames.md)

## Input and the manual

- [Parsing and files](parsing.md)
- [Fetching the objects for a check](verify.md)
- [Where facts are stored](facts.md)
- [Feeds that lose nothing](feeds.md)
- [A network that any relay can make alone](generator.md)
- [What was kept from the release that failed its checks](unreleased-work.md)
- [Reading files without guessing](file-readers.md)
- [People at a shared IRC address](irc-shared-addresses.md)
- [Rejected lines, one series for each relay, and a log shipper](monitoring.md)
- [Who may vouch for a relay](watermark-sources.md)
- [A link may have several readings](readings-of-a-link.md)
- [Reading a message as people saw it](what-people-saw.md)
