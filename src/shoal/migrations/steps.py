"""Every migration, in order. A step may meet the data of any earlier release, and must find what is left to do."""

from shoal.migrations import checksums, event_numbers, plain_hashes, plain_names, roster
from shoal.migrations.kinds import AtStart, OnCluster
from shoal.migrations.verdicts.importing import IMPORT, StoredVerdicts
from shoal.windows.erasure_keys import KEY_MIGRATION

STEPS: tuple[AtStart | OnCluster, ...] = (
    AtStart(roster.spread_lanes),
    AtStart(plain_names.note_narrow_key),
    OnCluster("event-numbers", lambda cluster: event_numbers.move_past_seen(cluster.keeper.ledger)),
    OnCluster("checksums", lambda cluster: checksums.write_lasting_values_again(cluster.keeper.ledger)),
    OnCluster(IMPORT, lambda cluster: StoredVerdicts(cluster.keeper, cluster.refresher, cluster.casework).import_all()),
    OnCluster(KEY_MIGRATION, plain_hashes.seal),
    OnCluster("purge-ledger", plain_names.purge),
)
