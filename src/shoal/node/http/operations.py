"""Every HTTP call, as the OpenAPI description gives it. A test holds this list to the routes and their answers."""

from dataclasses import dataclass
from typing import Any

import msgspec

from shoal.access.audit_event import Event
from shoal.access.calls import ListedToken, NewToken, Revocation, SignOnState
from shoal.access.table import SignOn
from shoal.casework.case import CaseFile, KeptCase
from shoal.casework.decisions import Allowlist, AllowlistChange, ChangedAllowlist, DraftVerdict, NewVerdict, Verdicts
from shoal.casework.events.webhook import NewWebhook, Webhook
from shoal.casework.evidence_answer import Evidence
from shoal.casework.made.answers import GroupDraft, GroupSource, MadeGroup, NewGroup
from shoal.casework.member_list import MemberList
from shoal.casework.queue.answers import BulkOutcome, DayCount, DayReport, QueuePage, VerdictReach
from shoal.casework.queue.bulk import BulkVerdict
from shoal.casework.queue.claims import Claimed
from shoal.casework.report import Report
from shoal.casework.rules.rule import AddedRule, BenignRule, DraftRule, NewRule, RuleDryRun, RuleRecord
from shoal.casework.surge_answers import SurgeList
from shoal.casework.verdicts.answers import (
    BanList,
    ChangedVerdicts,
    DecisionRow,
    PersonAsked,
    PersonDecided,
    PersonDecision,
    PersonStanding,
    TakenIn,
    VerdictOutcome,
)
from shoal.casework.verdicts.evidence import PersonEvidence
from shoal.casework.versions import Matches, Versions
from shoal.casework.watches.watch import NewWatch, TextWatch, WatchList, WatchRecord
from shoal.erasure.answer import ErasedPerson
from shoal.node.addresses import Addresses
from shoal.node.http.access import AuditAsked, Caller
from shoal.node.http.backup import GivenUp, LaneAsked, LedgerAsked
from shoal.node.http.casework import (
    CaseAsked,
    EvidenceAsked,
    LookUp,
    ReportAsked,
    VersionsAsked,
)
from shoal.node.http.cluster import Newcomers, Unless, WhenLeaving
from shoal.node.http.decisions import ReportTime
from shoal.node.http.erasing import TextsToMask, WhomToErase
from shoal.node.http.expiry import GiveUp, Salvaged
from shoal.node.http.made import SurgesAsked
from shoal.node.http.queue import DaysAsked, GroupsAsked, NewClaims, QueueAsked, ReachAsked
from shoal.node.http.records import Clock
from shoal.node.http.results import Export, ObjectsAsked, Query, Range, VersionAsked
from shoal.node.http.search import AccountParameters, ConversationParameters, SearchParameters
from shoal.node.http.verdicts import (
    BansAsked,
    IntakeEndAsked,
    MemberListsAsked,
    UndoAsked,
    UndoPreviewAsked,
    VerdictAsked,
    VerdictsAsked,
)
from shoal.node.listeners import ListenerReport
from shoal.node.snapshot import Snapshot
from shoal.node.status import Status
from shoal.node.upgrade import Upgrade
from shoal.records.receipt import Receipt
from shoal.records.watermark import Watermarks, WatermarksTaken
from shoal.refresh.expiry_answer import Expiry
from shoal.refresh.result import Result
from shoal.search.answers import Account, Conversation, Leads, SearchResult
from shoal.windows.placement import Roster
from shoal.windows.retuning import NewTiming, ShownSettings
from shoal.windows.seal.listing import SealedWindow

ANYONE, ADMIN, INVESTIGATORS, SENDERS = (), ("admin",), ("investigator", "admin"), ("relay", "admin")
READERS = ("analyst", *INVESTIGATORS)
MONITORS = ("metrics", *READERS)


class Health(msgspec.Struct):
    ready: bool
    node: str


class Holders(msgspec.Struct):
    holders: str = ""


@dataclass(frozen=True)
class Operation:
    """`body` and `answer` are each a JSON shape or a media type. `errors` are beyond those that any such call has."""

    id: str
    call: str
    summary: str
    roles: tuple[str, ...]
    answer: Any
    query: Any = None
    body: Any = None
    errors: tuple[int, ...] = ()
    also_answers: tuple[str, ...] = ()

    @property
    def method(self) -> str:
        return self.call.split()[0]

    @property
    def path(self) -> str:
        return self.call.split()[1]


# fmt: off
OPERATIONS = [
    Operation("saveRecords", "POST /v1/records", "Save sightings and aliases: 16 MiB of JSON Lines or an array",
              SENDERS, Receipt, body="application/jsonl", errors=(422,)),
    Operation("sayWatermarks", "POST /v1/watermarks", "Say how far each relay's records have been acknowledged",
              SENDERS, WatermarksTaken, body=Watermarks),
    Operation("reportHearing", "POST /v1/listeners", "Say why a relay's listener cannot hear, or that it can again",
              SENDERS, ListenerReport, body=ListenerReport),
    Operation("listVersions", "GET /v1/results", "List the retained versions",
              READERS, Versions, query=VersionsAsked),
    Operation("readResult", "GET /v1/results/{version}", "Read a version exactly as it was published",
              READERS, Result, query=VersionAsked, errors=(404,)),
    Operation("runQuery", "POST /v1/queries", "Find the groups in a sealed range, maybe inside some rooms",
              READERS, Result, body=Query, errors=(409, 410, 422)),
    Operation("readReport", "GET /v1/report", "Read or export a version or a query, with the allowlist and verdicts",
              READERS, Report, query=ReportAsked, errors=(404, 409, 410, 412, 422),
              also_answers=("text/csv", "application/graphml+xml")),
    Operation("readEvidence", "GET /v1/evidence", "Recount one group's messages, with samples",
              READERS, Evidence, query=EvidenceAsked, errors=(404, 409, 410, 422)),
    Operation("readCase", "GET /v1/case", "Export one group's case file, with all its messages",
              READERS, CaseFile, query=CaseAsked, errors=(404, 409, 410, 412, 422)),
    Operation("listCases", "GET /v1/cases", "List the case files that are kept with verdicts",
              READERS, list[KeptCase]),
    Operation("forgetCases", "DELETE /v1/cases/{group}", "Delete the kept cases of a group that has no verdict",
              ADMIN, list[KeptCase], errors=(404, 409)),
    Operation("lookUp", "GET /v1/lookup", "Find one of a user, a keyword or a group in the retained versions",
              READERS, Matches, query=LookUp),
    Operation("searchMessages", "GET /v1/search", "Find sealed messages by word, phrase, link, site, person and room",
              INVESTIGATORS, SearchResult, query=SearchParameters, errors=(409, 410)),
    Operation("readConversation", "GET /v1/conversation", "Read what was said in a room around one message",
              INVESTIGATORS, Conversation, query=ConversationParameters, errors=(409, 410)),
    Operation("readAccount", "GET /v1/account", "Read one person's names, rooms, pace, messages and groups",
              INVESTIGATORS, Account, query=AccountParameters, errors=(409,)),
    Operation("readLeads", "GET /v1/account/leads", "Find others who posted one person's links, tags and texts",
              INVESTIGATORS, Leads, query=AccountParameters, errors=(409,)),
    Operation("listSurges", "GET /v1/surges", "List a version's surges, with sample lines for investigators",
              READERS, SurgeList, query=SurgesAsked, errors=(404,)),
    Operation("previewGroup", "POST /v1/made-groups/preview", "Read whom a made group would have, and save nothing",
              READERS, GroupDraft, body=GroupSource, errors=(404, 409, 410)),
    Operation("makeGroup", "PUT /v1/made-groups/{made}", "Make a group of the people whom a preview has shown",
              READERS, MadeGroup, body=NewGroup, errors=(404, 409, 410)),
    Operation("readQueue", "GET /v1/queue", "List every retained group, with its verdict, claim and related groups",
              READERS, QueuePage, query=QueueAsked, errors=(409,), also_answers=("text/csv",)),
    Operation("readDays", "GET /v1/queue/days", "Count the retained groups by their first day and their verdict",
              READERS, list[DayCount], query=DaysAsked, errors=(409,), also_answers=("text/csv",)),
    Operation("listClaims", "GET /v1/claims", "List who is working on which group",
              READERS, Claimed),
    Operation("claimGroups", "POST /v1/claims", "Say that you are working on these groups",
              READERS, Claimed, body=NewClaims, errors=(409,)),
    Operation("releaseGroups", "DELETE /v1/claims", "Give up your claims on these groups",
              READERS, Claimed, query=GroupsAsked, errors=(409,)),
    Operation("readReach", "GET /v1/reach", "Read whom one verdict on these groups would cover",
              READERS, VerdictReach, query=ReachAsked),
    Operation("giveVerdicts", "POST /v1/verdicts", "Give one verdict to the groups of a reach",
              READERS, BulkOutcome, body=BulkVerdict),
    Operation("listVerdicts", "GET /v1/verdicts", "List every group's verdicts",
              READERS, list[Verdicts], query=VerdictsAsked),
    Operation("readVerdicts", "GET /v1/verdicts/{group}", "Read a group's verdicts",
              READERS, Verdicts, errors=(404,)),
    Operation("giveVerdict", "PUT /v1/verdicts/{group}", "Give a group a verdict",
              READERS, ChangedVerdicts, query=VerdictAsked, body=NewVerdict, errors=(404, 409, 410, 422)),
    Operation("undoVerdict", "DELETE /v1/verdicts/{group}", "Withdraw a verdict, or go back to the one before",
              READERS, ChangedVerdicts, query=UndoAsked, errors=(404, 409)),
    Operation("readMemberLists", "GET /v1/member-lists", "Read whom these groups' standing verdicts cover",
              READERS, list[MemberList], query=MemberListsAsked),
    Operation("previewVerdict", "POST /v1/verdicts/{group}/preview", "Read what a verdict would do, and save nothing",
              READERS, VerdictOutcome, query=VerdictAsked, body=DraftVerdict, errors=(404, 409, 410, 422)),
    Operation("previewUndo", "GET /v1/verdicts/{group}/preview", "Read what a withdrawal or going back would do",
              READERS, VerdictOutcome, query=UndoPreviewAsked, errors=(404,)),
    Operation("readNewcomers", "GET /v1/verdicts/{group}/newcomers", "Read whom a verdict has taken in by itself",
              READERS, TakenIn, errors=(404,)),
    Operation("undoNewcomers", "DELETE /v1/verdicts/{group}/newcomers", "Take back a verdict's newcomers, or stop it",
              READERS, ChangedVerdicts, query=IntakeEndAsked, errors=(404, 409)),
    Operation("readBans", "GET /v1/bans", "Read the whole ban list, with the position of the log of decisions",
              READERS, BanList, query=BansAsked),
    Operation("listDecisions", "GET /v1/decisions", "List what each decision did to each person",
              READERS, list[DecisionRow], query=ReportTime, also_answers=("text/csv",)),
    Operation("countDays", "GET /v1/decisions/days", "Count each day's groups, accounts, waits, bans and releases",
              READERS, list[DayReport], query=ReportTime, errors=(409,), also_answers=("text/csv",)),
    Operation("readPeople", "GET /v1/people", "Read how it stands with those whom decisions name so",
              READERS, list[PersonStanding], query=PersonAsked),
    Operation("readPersonEvidence", "GET /v1/people/evidence", "Export one person's part in the kept cases",
              READERS, PersonEvidence, query=PersonAsked, errors=(404, 409)),
    Operation("releasePerson", "POST /v1/releases", "Take one person off the ban list, and spare them",
              READERS, PersonDecided, body=PersonDecision, errors=(404, 409)),
    Operation("includePerson", "POST /v1/inclusions", "Spare a person no longer, so that any ban of theirs stays",
              READERS, PersonDecided, body=PersonDecision, errors=(404, 409)),
    Operation("readAllowlist", "GET /v1/allowlist", "Read the allowlist",
              READERS, Allowlist),
    Operation("changeAllowlist", "PATCH /v1/allowlist", "Add names to the allowlist, or take them off",
              READERS, ChangedAllowlist, body=AllowlistChange),
    Operation("listRules", "GET /v1/rules", "List the benign rules, also those that have ended",
              READERS, list[BenignRule]),
    Operation("addRule", "POST /v1/rules", "Add a benign rule, or renew the same one",
              READERS, AddedRule, body=NewRule, errors=(409,)),
    Operation("tryRule", "POST /v1/rules/preview", "Read which groups a rule would have hidden, and save nothing",
              READERS, RuleDryRun, body=DraftRule, errors=(409,)),
    Operation("readRule", "GET /v1/rules/{rule}", "Read a benign rule, with the groups that it has hidden",
              READERS, RuleRecord, errors=(404,)),
    Operation("removeRule", "DELETE /v1/rules/{rule}", "End a benign rule, and show its groups again",
              READERS, list[BenignRule], errors=(404,)),
    Operation("listWatches", "GET /v1/watches", "List the watches on words, links, sites, tags and accounts",
              INVESTIGATORS, WatchList),
    Operation("addWatch", "POST /v1/watches", "Add a watch, or renew the same one",
              INVESTIGATORS, TextWatch, body=NewWatch, errors=(409,)),
    Operation("readWatch", "GET /v1/watches/{watch}", "Read a watch, with the messages of its newest matches",
              INVESTIGATORS, WatchRecord, errors=(404,)),
    Operation("removeWatch", "DELETE /v1/watches/{watch}", "Remove a watch, if it is there",
              INVESTIGATORS, WatchList),
    Operation("readStatus", "GET /v1/status", "Read the cluster's health",
              MONITORS, Status),
    Operation("readMetrics", "GET /metrics", "Read this node's Prometheus metrics",
              MONITORS, "text/plain"),
    Operation("listMessages", "GET /v1/messages", "List each counted message of a range once",
              ADMIN, "application/jsonl", query=Export, errors=(409, 410)),
    Operation("listSeals", "GET /v1/seals", "List a range's sealed windows that hold records",
              ADMIN, list[SealedWindow], query=Range),
    Operation("readObject", "GET /v1/objects/{digest}", "Fetch a sealed object from its holders, named with commas",
              ADMIN, "application/octet-stream", query=Holders, errors=(404,)),
    Operation("readObjects", "POST /v1/objects", "Fetch many of a lane's sealed objects",
              ADMIN, "application/vnd.msgpack", body=ObjectsAsked),
    Operation("moveClock", "POST /v1/clock", "Move a replay clock forward",
              ADMIN, Clock, body=Clock),
    Operation("listNodes", "GET /v1/nodes", "List the nodes' addresses, unless they still have this digest",
              ("relay", *MONITORS), Addresses, query=Unless),
    Operation("addNode", "POST /v1/nodes", "Add nodes, or move a node's name to a new address",
              ADMIN, Roster, body=Newcomers, query=WhenLeaving),
    Operation("drainNode", "DELETE /v1/nodes/{name}", "Drain a node",
              ADMIN, Roster, query=WhenLeaving, errors=(400, 404)),
    Operation("readSettings", "GET /v1/settings", "Read the settings, and what they were for earlier ranges",
              READERS, ShownSettings),
    Operation("changeSettings", "PATCH /v1/settings", "Change the retention, period or horizon from a later period on",
              ADMIN, ShownSettings, body=NewTiming),
    Operation("readExpiry", "GET /v1/expiry", "List the uncounted ranges and unsealed windows that hold up expiry",
              ADMIN, Expiry),
    Operation("giveUp", "POST /v1/expiry", "Let the uncounted ranges that end by some time expire",
              ADMIN, Expiry, body=GiveUp),
    Operation("salvage", "GET /v1/salvage", "List what is left of a range's unsealed windows, as records to send",
              ADMIN, "application/jsonl", query=Range),
    Operation("noteSalvaged", "POST /v1/salvaged", "Write off unsealed windows whose records you have salvaged",
              ADMIN, Expiry, body=Salvaged),
    Operation("giveUpLostEntries", "DELETE /v1/lost-entries", "Delete the verdicts and other entries whose key is lost",
              ADMIN, GivenUp),
    Operation("readUpgrade", "GET /v1/upgrade", "Read each node's release, and the cluster's format level",
              ADMIN, Upgrade),
    Operation("finishUpgrade", "POST /v1/upgrade", "Let the cluster write the formats that every node now has",
              ADMIN, Upgrade, errors=(409,)),
    Operation("erase", "POST /v1/erasures", "Erase a person's messages and names, and wait until that is done",
              ADMIN, ErasedPerson, body=WhomToErase, errors=(409,)),
    Operation("maskTexts", "POST /v1/masked", "Take the names of people who have been erased out of some texts",
              READERS, list[str], body=TextsToMask),
    Operation("readBackup", "GET /v1/backup", "Read the ledger but for its seals, with the objects that it points at",
              ADMIN, Snapshot, query=LedgerAsked),
    Operation("readBackupSeals", "GET /v1/backup/seals", "Read the same for one lane's retained windows",
              ADMIN, Snapshot, query=LaneAsked),
    Operation("readCaller", "GET /v1/me", "Read the name of the token that the call came with",
              READERS, Caller),
    Operation("listTokens", "GET /v1/tokens", "List the tokens that work",
              ADMIN, list[ListedToken]),
    Operation("addToken", "PUT /v1/tokens/{token}", "Add a token, by the SHA-256 of a random secret",
              ADMIN, list[ListedToken], body=NewToken, errors=(409,)),
    Operation("revokeToken", "DELETE /v1/tokens/{token}", "Revoke a token",
              ADMIN, list[ListedToken], errors=(400, 404)),
    Operation("readSignOn", "GET /v1/sso", "Show the provider of single sign-on",
              ADMIN, SignOnState),
    Operation("setSignOn", "PUT /v1/sso", "Take the signed tokens of an OpenID Connect provider",
              ADMIN, SignOnState, body=SignOn, errors=(409,)),
    Operation("endSignOn", "DELETE /v1/sso", "Turn single sign-on off",
              ADMIN, SignOnState),
    Operation("listRevocations", "GET /v1/revocations", "List the certificates that have been revoked",
              ADMIN, Revocation),
    Operation("revokeCertificates", "POST /v1/revocations", "Revoke hosts' certificates",
              ADMIN, Revocation, body=Revocation),
    Operation("readAudit", "GET /v1/audit", "Read the newest matching events of the audit log, oldest first",
              ADMIN, list[Event], query=AuditAsked),
    Operation("listWebhooks", "GET /v1/webhooks", "List the webhooks",
              ADMIN, list[Webhook]),
    Operation("addWebhook", "POST /v1/webhooks", "Post events to a URL, or change which and how",
              ADMIN, list[Webhook], body=NewWebhook, errors=(409,)),
    Operation("removeWebhook", "DELETE /v1/webhooks/{webhook}", "Remove a webhook, if it is there",
              ADMIN, list[Webhook]),
    Operation("readHealth", "GET /healthz", "Say whether this node is ready",
              ANYONE, Health, errors=(503,)),
    Operation("readRevoked", "GET /revoked", "List the certificates that a client must refuse",
              ANYONE, Revocation, errors=(503,)),
    Operation("readDescription", "GET /openapi.json", "Read this description",
              ANYONE, "application/json"),
    Operation("readConsole", "GET /", "Load the console",
              ANYONE, "text/html"),
    Operation("readConsoleFile", "GET /console/{file}", "Load one of the console's files",
              ANYONE, "text/javascript", errors=(404,), also_answers=("text/css", "image/svg+xml")),
]
# fmt: on
