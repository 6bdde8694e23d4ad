# Single bugs

Each entry records one bug, its cause and its fix. [The design decisions](../README.md) are listed apart.

- [The mark of a relay that had been slow took edits for copies](a-slow-relays-mark-took-edits.md)
- [A slow relay that was too small for the sample gave messages its time](a-small-slow-relay-gave-its-time.md)
- [One line from a third relay hid the gap between two others](a-third-relay-hid-a-pairs-gap.md)
- [A replacement that was given up replaced a healthy node later](abandoned-replacement-replaced-a-node.md)
- [Real renames were taken for a wrong clock's copies](aliases-named-no-relay.md)
- [The allowlist hid whoever took a listed bot's name](allowlist-hid-a-names-next-holder.md)
- [`shoal analyze` dropped a busy name's lines](analyze-dropped-a-busy-name.md)
- [Another container's memory kill counted against an analysis](another-containers-kill-counted.md)
- [Arrays of messages were skipped without a word](arrays-of-messages-skipped.md)
- [Backlog was shared unfairly](backlog-was-shared-unfairly.md)
- [Backlog with a long first message passed for live](backlog-with-a-long-first-message-passed-for-live.md)
- [A backup that was taken across an erasure was inconsistent](backup-across-an-erasure.md)
- [A backup of a cluster that was too new for it ended in a traceback](backup-crashed-on-a-newer-cluster.md)
- [A backup lacked acknowledged lines of the next window](backup-missed-the-next-window.md)
- [With two of a crew down, a backup saved nothing](backup-saved-nothing-with-a-crew-down.md)
- [An update kept a damaged object, and the restore refused the backup](backup-update-kept-a-damaged-object.md)
- [An update replaced a whole backup with one that lacked objects](backup-update-made-the-folder-worse.md)
- [Backups under random faults, and with a full ledger](backups-under-random-faults.md)
- [Bad lines filled a node](bad-lines-filled-a-node.md)
- [A benign verdict covered a new page on a known site](benign-verdict-covered-a-new-page.md)
- [A benign verdict covered a link that a reissue added](benign-verdict-covered-a-reissued-link.md)
- [A benign verdict covered links of three ordinary forms](benign-verdict-covered-new-links.md)
- [A benign verdict on a query covered a link that the query did not show](benign-verdict-on-a-query-covered-other-rooms.md)
- [The Python calls rejected ids that were bytes](binary-ids-rejected.md)
- [A broken listing looked whole over HTTP/1.0](broken-listing-looked-whole.md)
- [Busy connections kept peers and operators out of a node](busy-connections-kept-newcomers-out.md)
- [A byte-order mark cost a followed log its first line](byte-order-mark-in-a-followed-log.md)
- [A query that was asked again missed a late alias](cached-query-missed-a-late-name.md)
- [Calling off a longer period left the horizon long](called-off-period-left-the-horizon.md)
- [A short retention that was called off in time still expired every message](called-off-retention-still-expired.md)
- [Past 65,535 candidates the cluster reported no groups](candidate-numbers-wrapped.md)
- [Canned lines hid a member of a group](canned-lines-hid-a-member.md)
- [A central run missed a wrong clock in a later file](central-run-missed-a-late-clock.md)
- [Mass mentions made one Tucker3 block of any size](chain-of-mentions-stopped-analysis.md)
- [A pipe that began with over 100 other lines was refused](chatty-pipe-refused.md)
- [The checker refused an outage that began in the middle of a slot](checker-refused-an-outage-in-mid-slot.md)
- [A feed exited while another account compressed a log](closed-rotated-log-ended-feed.md)
- [After Back, one Enter overruled a colleague](console-draft-overruled-a-colleague.md)
- [The console forgot its warning after Back](console-forgot-its-warning.md)
- [A group's page hid its result's gaps](console-group-page-hid-gaps.md)
- [The link back from a kept case gave an error](console-kept-case-link-failed.md)
- [Looking a name up again gave the old answer](console-look-up-was-not-asked-again.md)
- [The console lost or overwrote drafts](console-lost-drafts.md)
- [The console did not take names as it showed them](console-misread-names.md)
- [A second token signed both tabs out](console-second-token-signed-both-out.md)
- [Five small slips in the console](console-small-slips.md)
- [A group's page had two counts of members](console-two-member-counts.md)
- [Undo showed a lapsed benign verdict as standing](console-undo-lost-the-changed-mark.md)
- [Two running copies of one disk both counted as the node](copied-disk-counted-twice.md)
- [Copies with their own times filled a lane](copies-filled-the-quota.md)
- [In heavy traffic a copy could not say which relay sent it](copies-named-no-relay.md)
- [One zone could hold every copy](crews-ignored-zones.md)
- [A CSV export said nothing of an outage](csv-export-hid-an-outage.md)
- [A cut copy at a range's edge hid the whole text](cut-copy-hid-the-whole-text.md)
- [A followed log without ids was miscounted when it was cut or emptied](cut-log-counted-twice.md)
- [Some dates were guessed against the day order](day-order-ignored.md)
- [One dead connection stopped a feed for good](dead-connection-stopped-feed.md)
- [Element's decryption errors were read as users' text](decryption-errors-read-as-text.md)
- [A document that opened on its first line was taken for JSON Lines](document-taken-for-lines.md)
- [A time with a dot lost its minutes](dotted-time-lost-its-minutes.md)
- [A drain that was stopped could not be run again](drain-cut-short-could-not-finish.md)
- [A drained lead published a failed version](drained-lead-published-a-failure.md)
- [An edit outvoted a right clock, and other people's edits vanished](edit-outvoted-a-right-clock.md)
- [Edits made a slow relay seem to restyle texts](edits-made-a-slow-relay-seem-to-restyle.md)
- [Windows were sealed from emptied disks](emptied-disks-were-witnesses.md)
- [A draining node left at once if its disk was emptied](emptied-drainer-left-early.md)
- [An empty id hid the room's name](empty-room-id.md)
- [`shoal erase` could reach a node of 0.3.0 in a mixed cluster](erase-command-reached-an-old-node.md)
- [An erased name stayed in an audit event that had been cut short](erased-name-stayed-in-a-long-audit-event.md)
- [An erased name stayed in a result that a dead lead never published](erased-name-stayed-in-an-unpublished-result.md)
- [An erased name stayed in etcd's write-ahead log](erased-name-stayed-in-etcds-log.md)
- [An erased person's nick stayed in reasons, the audit log and the allowlist](erased-nick-stayed-in-reasons.md)
- [Erased text stayed in the file of open batches](erased-text-stayed-in-open-batches.md)
- [Erasing by a nick and a time said done, and erased nobody](erasure-by-nick-and-time-found-nobody.md)
- [Erasing by a nick that an erased person had shown erased nobody](erasure-by-nick-found-nobody.md)
- [Erasing by nick missed a kept case whose version had expired](erasure-by-nick-missed-a-kept-case.md)
- [An erasure refused a stranger's lines from before she had the name](erasure-claimed-a-name-before-it-was-taken.md)
- [An erasure destroyed a stranger's messages](erasure-destroyed-a-strangers-messages.md)
- [Erasing a bot with 3,000 renames gave no answer](erasure-hung-on-many-renames.md)
- [An erasure went by each copy's own time](erasure-ignored-copies-and-clocks.md)
- [An erasure listed times that meant the other holder, or cut them off](erasure-listed-times-that-meant-another.md)
- [Erasing Анна masked part of Жанна](erasure-masked-parts-of-names.md)
- [A name whose alias had expired stayed in older versions and cases](erasure-missed-a-name-in-older-results.md)
- [An erased person stayed in a version that was made before her rename came](erasure-missed-a-version-made-before-a-rename.md)
- [An erased person's later messages went to the name's earlier holder](erasure-revived-an-earlier-alias.md)
- [An erasure skipped objects that could not be read, and said done](erasure-skipped-unreadable-objects.md)
- [An erasure took a shared name's other holders out of older results](erasure-took-other-holders-from-older-results.md)
- [Erasing an impostor took a quiet bot off the allowlist](erasure-unlisted-a-quiet-bot.md)
- [Two etcd members that joined together hung](etcd-members-hung-joining-together.md)
- [A restart and one lost disk ended the ledger](etcd-restart-gave-up-a-good-disk.md)
- [Messages expired uncounted while their nodes were away](expiry-gave-up-on-absent-nodes.md)
- [An export could go out unlogged](export-went-out-unlogged.md)
- [Failed ranges were given up](failed-ranges-were-given-up.md)
- [A far clock was missed in a large cluster, or after a restart](far-clock-in-unwatched-lanes.md)
- [The lead did not always look for far clocks](far-clock-was-not-looked-for.md)
- [A far clock was not found if its relay altered texts](far-clock-with-altered-texts.md)
- [A far clock's rename applied hours early](far-clocks-rename-applied-early.md)
- [Far clocks past the sixteenth were dropped without a word](far-errors-were-capped-silently.md)
- [A fast relay's copy gave a message its time](fast-copy-prevailed.md)
- [A founder with a fast clock put off every result](fast-founder-put-off-every-result.md)
- [A fast start expired the only machine's messages](fast-start-expired-the-only-machine.md)
- [After an outage, feeds sent their oldest lines first](feed-replayed-oldest-first.md)
- [The central run counted rows twice if their file was named twice](file-named-twice-counted-twice.md)
- [Two rooms that hold only the same flood count as one](files-that-look-like-one-room.md)
- [A group's first case, and a new one, could be deleted](first-case-was-deleted.md)
- [A CSV with `author_id` and `author.id` was refused](flattened-column-refused.md)
- [A flood was counted short when an export's ids or rooms were misread](flood-lost-its-ids-or-rooms.md)
- [A followed log without ids was miscounted](followed-log-without-ids-miscounted.md)
- [Strangers inherited a verdict on `NAME (until T)`](former-holder-taken-for-a-stranger.md)
- [A cluster could be founded with gaps between its ranges](founded-with-gaps-between-ranges.md)
- [A name's change of hands was forgotten long before its earlier holder was](freeings-expired-before-what-named-them.md)
- [A spool that had filled its disk never drained](full-spool-never-drained.md)
- [A greeting swallowed a whole stream](greeting-swallowed-stream.md)
- [`shoal group --from --to` failed when a kept case stood in](group-command-refused-a-kept-range.md)
- [Groups depended on the processor](groups-depended-on-the-processor.md)
- [One hanging webhook call held up later groups](hanging-webhook-held-up-later-groups.md)
- [A document's header was read as its only message](header-read-as-a-message.md)
- [A document's header was taken for a broken row](header-taken-for-a-row.md)
- [A copy in a hidden folder doubled an export](hidden-copies-counted.md)
- [A verdict on a group that the allowlist hid kept no case](hidden-group-kept-no-case.md)
- [`shoal host` left a node down that was stopped on its own](host-left-a-stopped-node-down.md)
- [One number crashed a feed at every start](huge-exponent-crashed-feed.md)
- [One node's hung analysis failed a range](hung-analysis-failed-a-range.md)
- [One hung disk stopped every result](hung-disk-stopped-results.md)
- [Idle connections used up a node's files](idle-connections-used-up-files.md)
- [The only machine believed a leap that its feed contradicted](idle-nodes-believed-a-leap.md)
- [Two user ids that differ only in case are one person](ids-that-differ-in-case.md)
- [`send` lost or changed several kinds of input, with exit 0](inputs-changed-by-send.md)
- [The listener took two rooms for one](irc-caret-and-tilde.md)
- [The listener dropped an invitation](irc-invitation-dropped.md)
- [Two IRC connections became one person after the listener reconnected](irc-listener-forgot-its-aliases.md)
- [The IRC listener stayed in empty rooms for good](irc-listener-stuck-in-empty-rooms.md)
- [Two IRC listeners counted one message twice](irc-listeners-counted-twice.md)
- [After one overlap, each IRC connection was a new person](irc-reconnect-made-new-people.md)
- [An IRC connection split at a rename that came before its first message](irc-rename-before-speaking.md)
- [A restarted IRC listener overruled the one that had seen everything](irc-restarted-listener-overruled.md)
- [The listener gave up a secret room, and missed a refusal](irc-room-given-up-silently.md)
- [IRC connections that the server had not announced were one person](irc-unannounced-clones-merged.md)
- [Messages counted twice while a server told no accounts](irc-withdrawn-account-tag.md)
- [`--map a+b` dropped `b` after a colon](joined-columns-dropped.md)
- [A kept case lacked a member's messages from after an erasure](kept-case-lacked-messages-from-after-an-erasure.md)
- [An etcd member that kept its disk served rotten keys](kept-etcd-disk-served-rotten-keys.md)
- [Messages that an object held by key were dropped without a word](keyed-messages-dropped.md)
- [A listener that was killed while its disk was full lost lines](killed-on-a-full-disk.md)
- [A relay with a varying lag hid another's slow clock](lagging-relay-hid-a-slow-clock.md)
- [A line said just before a rename counted twice](last-line-before-rename-counted-twice.md)
- [Late finds in the readers](late-finds-in-the-readers.md)
- [Nodes of 0.2.0 that started after the upgraded ones stopped much of ingest](late-old-nodes-stopped-ingest.md)
- [An erased person's backlog under a new name was given to somebody else](late-rename-of-an-erased-person.md)
- [Renames that came late left a verdict with strangers](late-renames-left-a-verdict-with-strangers.md)
- [A message counted in two periods when its alias came just after the first](later-alias-joined-copies.md)
- [A later CSV header was missed under a name with a digit](later-header-with-a-digit.md)
- [A second verdict on one version kept no case](later-verdict-kept-no-case.md)
- [Floods that link to one site were compared in pairs](link-floods-were-compared-in-pairs.md)
- [A linked folder was skipped](linked-folder-skipped.md)
- [A linked log lost the lines that were rotated while the feed was stopped](linked-log-lost-its-rotations.md)
- [Load was listed as an outage](load-was-listed-as-an-outage.md)
- [A loaded node set itself aside as slow](loaded-node-set-itself-aside.md)
- [A rename that only a wrong clock stamped gave nearby lines to others](lone-mistimed-rename.md)
- [A revoked host that answered alone was sent a token](lone-revoked-host-got-a-token.md)
- [A long query used up a node's files](long-query-used-up-files.md)
- [A long range's group counted messages twice](long-range-counted-acts-twice.md)
- [A long range's keyword rates were false](long-range-rates-were-false.md)
- [The only machine listed its long stop wrongly](long-stop-was-listed-wrongly.md)
- [A query inside many rooms could not be exported](long-url-refused.md)
- [A look-up by nick put a person in a stranger's group](look-up-by-nick-found-a-stranger.md)
- [A look-up missed the ranges that a person spent under a guest name](look-up-missed-a-guest-spell.md)
- [A look-up by user missed kept cases](look-up-missed-kept-cases.md)
- [A look-up of `NAME (until T)` missed that person's earlier versions](look-up-of-a-former-holder-missed-their-past.md)
- [A lost etcd member kept the ledger full](lost-member-kept-its-space-alarm.md)
- [Hundreds of lagging relays stalled a range](many-lagging-relays-stalled-a-range.md)
- [A thousand rotated logs ended a feed at every start](many-rotated-logs-ended-feed.md)
- [With a slow relay, messages were in no range, or in two](message-in-no-range.md)
- [A cut copy counted twice while releases were mixed](mixed-releases-stamps-did-not-meet.md)
- [A moderator's comments on a record were counted as chat](moderators-comments-counted.md)
- [A cluster on one shared core gave no result for two minutes](no-result-on-a-shared-core.md)
- [The nodes of one machine each sized their caches for all of it](nodes-of-one-machine-each-cached-for-all-of-it.md)
- [A `same_as` of `NULL` joined strangers](null-in-same-as-joined-strangers.md)
- [Numpy arrays and times gave tracebacks](numpy-values-gave-tracebacks.md)
- [An offset in minutes was read as hours and minutes](offset-in-minutes-misread.md)
- [With overlapping ranges, an old backlog reached only one of them](old-backlog-reached-one-range.md)
- [An etcd host's old machine and its successor took each other's place](old-etcd-machine-displaced-its-successor.md)
- [An old ledger went unnoticed once others had written past it](old-ledger-went-unnoticed.md)
- [A machine that ran on after its rebuild counted as a copy](old-machine-counted-after-a-rebuild.md)
- [A node of 0.3.0 said healthy while an upgraded one was catching up](old-node-passed-status-during-a-catch-up.md)
- [An older hidden copy counted again](older-hidden-copy-counted.md)
- [One author without an id changed who everybody was](one-author-changed-everybody.md)
- [One bad value spoilt a whole array of records](one-bad-value-spoilt-an-array.md)
- [One case was kept twice](one-case-was-kept-twice.md)
- [One machine's fast clock expired every message](one-fast-clock-expired-everything.md)
- [One listing killed a node](one-listing-killed-a-node.md)
- [One row with a room got the rest of its file rejected](one-row-decided-ids-and-rooms.md)
- [After a power cut, one silent etcd member makes the rest wait](one-silent-member-after-a-power-cut.md)
- [One token could fill a lane, and a new owner forgot its quotas](one-token-filled-a-lane.md)
- [Half an emoji, or one upload, refused a whole export](one-value-refused-document.md)
- [Only eight skipped versions were merged back](only-eight-skipped-versions-were-merged.md)
- [A cancelled child could write to another file](orphan-could-write-to-another-file.md)
- [The id of a message or of an export was taken for a room](other-ids-taken-for-rooms.md)
- [An outage that ended just after a close was due was listed nowhere](outage-hidden-by-a-close.md)
- [One node's trouble published a failed version](own-trouble-failed-a-range.md)
- [A log that was pasted into a text was read as rows](pasted-log-read-as-rows.md)
- [A line was rejected in halves when its writer paused in a rotated log](paused-writer-cut-a-line.md)
- [A node's peak memory was its parent's](peak-memory-was-the-parents.md)
- [An endless pipe kept rows on a quarter hour](pipe-kept-rows-on-quarter-hours.md)
- [`send -` held back the messages of a live pipe](pipe-of-documents-held-back.md)
- [Adding a host on port 443 revoked every node](port-443-revoked-every-host.md)
- [One Python record stopped `client.send`](python-record-stopped-send.md)
- [Queries and listings missed a wrong clock until the lead had voted on it](queries-missed-a-new-wrong-clock.md)
- [A query counted a far clock's copies while the right ones were in open windows](query-counted-a-far-clocks-copies.md)
- [A query that ended inside a slot counted a far clock's copies](query-missed-copies-in-part-of-a-slot.md)
- [A query with a numpy array of rooms raised a bare TypeError](query-refused-numpy-rooms.md)
- [A verdict on one group of a query overruled another group's](query-verdict-overruled-another-group.md)
- [A quiet far relay's lone messages counted twice](quiet-far-relay-counted-twice.md)
- [Lines were lost from a quiet log that moved to another folder](quiet-log-moved-away.md)
- [Quotations and previews inside a line of Shoal's own were counted](quotations-in-own-lines-counted.md)
- [Reactions, edits and forwards were counted as replies](reactions-counted-as-replies.md)
- [A failed read made a node forget an object](read-errors-unlisted-objects.md)
- [Readers of one window saw different marks](readers-saw-different-marks.md)
- [A refresh waited behind tables that were out of date](refresh-waited-behind-old-tables.md)
- [Refused queries kept their tables](refused-queries-kept-their-tables.md)
- [A long reissue was cut short by every refresh](reissue-cut-short.md)
- [A long reissue dropped what had been found of clocks meanwhile](reissue-dropped-findings.md)
- [A reissue gave a ruled group a new id](reissue-gave-a-ruled-group-a-new-id.md)
- [A reissue hid the kept case](reissue-hid-the-kept-case.md)
- [A reissue that only learnt more of a clock was published](reissue-repeated-its-version.md)
- [Relays a few seconds apart split everybody who renamed](relays-apart-split-a-renamer.md)
- [Two releases could share one analysis](releases-shared-an-analysis.md)
- [A renamed group shed its id when its aliases expired](renamed-group-shed-its-id-when-aliases-expired.md)
- [Renamed members shed their verdict, and strangers inherited it](renames-shed-a-verdict.md)
- [A renewal that was stopped locked the ledger](renew-cut-short-locked-the-ledger.md)
- [A repeated drain failed just as its node left](repeated-drain-failed-as-the-node-left.md)
- [Replies that could not be read were not named](replies-in-another-form-unnamed.md)
- [Replies inside a line of Shoal's own were skipped](replies-in-own-lines-skipped.md)
- [A query's report left out acknowledged records](report-of-a-query-was-stale.md)
- [Respelt keywords shed a verdict](respelt-keywords-shed-a-verdict.md)
- [A node that restarted beside a dead mate could not catch up](restart-beside-a-dead-mate.md)
- [Each restart replaced a kept case with an empty one](restart-replaced-a-kept-case.md)
- [A restore crashed on hosts with punycode names](restore-crashed-on-punycode-hosts.md)
- [After a restore without messages, one late line emptied published ranges](restore-emptied-published-ranges.md)
- [A restore onto more nodes than lanes left some holding nothing](restore-left-new-nodes-idle.md)
- [Three small untruths of a restore](restore-listed-published-time-as-down.md)
- [Windows that a backup left out came back as sealed and empty](restore-sealed-lost-windows-as-empty.md)
- [A restore brought back revoked tokens and erased people](restore-undid-revocations-and-erasures.md)
- [A restore used version numbers a second time](restore-used-version-numbers-twice.md)
- [A restored cluster said that it could go back to 0.2.0, which refused it](restored-cluster-could-not-go-back.md)
- [A restored cluster waited for objects that its backup had lacked](restored-cluster-waited-for-lost-objects.md)
- [A node that returned from a cut marked its mates away](returning-node-marked-its-mates-away.md)
- [A revoked host kept its etcd connections while a member was down](revoked-host-kept-its-connections.md)
- [One lost disk ended the ledger while a revoked member was out](revoked-member-leaves-no-slack.md)
- [A followed log without ids counted twice when it was rewritten](rewritten-log-counted-twice.md)
- [A room was known by its name though the export gave its id](room-known-by-name.md)
- [A verdict inside a room passed to a larger group](room-verdict-passed-to-a-larger-group.md)
- [Different rooms were merged under a workspace's name or a medium](rooms-merged-by-outer-names.md)
- [A room that said who made it and when was refused](rooms-taken-for-messages.md)
- [A rotated log was skipped because its name gave the wrong compression](rotated-log-misnamed-packing.md)
- [A rotated log was skipped because it began like an old one](rotated-log-taken-for-old.md)
- [A plain rotation in a flood was taken for a cut, and lost lines](rotation-taken-for-a-cut.md)
- [A ruled group that had changed accounts was new when it returned](ruled-group-forgotten-after-drift.md)
- [Lines that were saved were reported as over quota](saved-lines-reported-over-quota.md)
- [A second change of a benign group was not announced](second-change-was-not-announced.md)
- [A second crew inherited the first one's id and verdict](second-crew-took-a-verdict.md)
- [A second CSV header was skipped, and columns swapped](second-header-swapped-columns.md)
- [Erasing a person by a second name took that name's other holder](second-name-erased-its-other-holder.md)
- [`send` exited with 0 though it had rejected lines](send-passed-with-rejected-lines.md)
- [`send` stopped at a cut file](send-stopped-at-cut-file.md)
- [Senders that never slowed down took a node down](senders-that-never-slow-down.md)
- [Nodes that shared a disk left no room to seal](shared-disks-left-no-room-to-seal.md)
- [A rotated log was skipped because it was shorter than one with the same header](shorter-log-taken-for-a-copy.md)
- [A Slack link took in its label](slack-link-took-its-label.md)
- [Slowly sent backlog shut out live records](slow-backlog-shut-out-live-records.md)
- [Slow backlogs refused each other](slow-backlogs-refused-each-other.md)
- [A starting node refused live lines by its own clock](slow-clock-refused-live-lines.md)
- [One slow disk held up every result](slow-disk-held-up-results.md)
- [A slow link to etcd's leader stopped the results](slow-etcd-leader-stopped-results.md)
- [A slow node's heartbeat invented outages](slow-heartbeat-invented-outages.md)
- [A node with a slow processor was never noticed](slow-processor-went-unnoticed.md)
- [A row's second place for its room was used too late](spare-room-came-too-late.md)
- [A sparse file beside the log hung a feed](sparse-file-hung-feed.md)
- [Long runs of accents failed a range](stacked-marks-failed-a-range.md)
- [One stale read from etcd would have stopped a node](stale-read-would-stop-a-node.md)
- [Status forgot a failing webhook at a restart](status-forgot-a-failing-webhook.md)
- [Status passed while a new disk was nearly empty](status-passed-before-repair.md)
- [Status passed while a running node's objects were damaged](status-passed-over-rewritten-objects.md)
- [Status passed for five seconds after an etcd member had gone](status-remembered-a-dead-etcd-member.md)
- [A steady reader of a listing was cut off](steady-reader-of-a-listing-was-cut-off.md)
- [A stop-gap id was given back by names, not by people](stop-gap-ids-ignored-renames.md)
- [A stopped feed cannot find a cluster whose nodes have all changed](stopped-feed-lost-the-cluster.md)
- [Two stray quotes swallowed rows that left out their last cell](stray-quotes-among-short-rows.md)
- [Two stray quotes swallowed the rows between them](stray-quotes-swallowed-rows.md)
- [An analysis failed when the fast SVD did not converge](svd-did-not-converge.md)
- [Texts were compared as names are](texts-compared-as-names.md)
- [Three texts under one id displaced strangers' messages](three-texts-displaced-strangers.md)
- [A date or the time of day beside it was dropped](time-of-day-dropped.md)
- [Groups with no keywords depended on the processor](timing-groups-depended-on-the-processor.md)
- [Rooms with an id and a title were one room](titled-rooms-were-one-room.md)
- [The lease on tokens stood still in a suspend](token-lease-slept-through-suspend.md)
- [Two checks of the trials excused too much](two-checks-excused-too-much.md)
- [Two wrong clocks that the vote misses](two-clocks-that-the-vote-misses.md)
- [Two bad disks before the upgrade is finished](two-disks-before-the-upgrade-is-finished.md)
- [Two drains revoked two of three etcd members](two-drains-broke-the-ledger.md)
- [A two-line text before the time column was cut](two-line-text-before-the-time.md)
- [With two relays, a cut copy counted twice](two-relays-cut-copies.md)
- [A cut copy counted twice when both relays were wrong](two-wrong-clocks-hid-a-cut-copy.md)
- [Messages of a failed range expired uncounted](uncounted-messages-expired.md)
- [Listings that nobody read filled a node](unread-listings-filled-a-node.md)
- [One unreadable version blocked every later webhook call](unreadable-version-blocked-webhooks.md)
- [A power cut could empty a new cluster's keys](unsynced-folders.md)
- [An unused array of objects made `send` five times as costly](unused-arrays-slowed-send.md)
- [The upgrade trial failed now and then](upgrade-trial-failed-now-and-then.md)
- [A filter by user hid groups when its search failed](user-filter-hid-groups-on-error.md)
- [A verdict given during a refresh was on no result](verdict-during-a-refresh-was-orphaned.md)
- [After many reissues a verdict landed on an old range](verdict-landed-on-an-old-range.md)
- [A verdict passed back to a name's earlier holders](verdict-passed-back-to-earlier-holders.md)
- [A verdict took an older basis while versions could not be read](verdict-took-an-older-basis.md)
- [`verify` failed after a restore onto more nodes](verify-asked-a-versions-old-holders.md)
- [`verify` failed a sound version after an erasure](verify-failed-after-an-erasure.md)
- [After a restore with 0.3.0, the next upgrade took every disk for emptied](way-back-by-restore-emptied-every-disk.md)
- [A webhook's secret URL reached the log](webhook-url-reached-the-log.md)
- [Whole dates on a quarter hour were rejected, and zones were dropped](whole-dates-rejected.md)
- [A rename stamped 450 and 451 split a person](whole-second-rename-split-a-person.md)
- [A whole time was joined to the column beside it](whole-time-joined.md)
- [One relay's wrong clock dropped other relays' renames](wrong-clock-dropped-real-renames.md)
- [Two relays with one wrong clock outvoted the right ones](wrong-relays-outvoted-right-ones.md)
- [A rotated log of several zstd frames was read short](zstd-frames-read-short.md)
