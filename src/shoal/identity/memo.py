"""What a process may keep from one counting for the next. It changes no answer, whatever it was last used for."""

from dataclasses import dataclass, field

from shoal.identity.name_table import ResolvedNames
from shoal.records.table import Numbering


@dataclass
class CountingMemo:
    numbering: Numbering = field(default_factory=Numbering)
    names: ResolvedNames = field(default_factory=ResolvedNames)
