"""No node collects the others' data, and the analysis moves no message text."""

import asyncio
import contextlib
import statistics
from collections import Counter

import msgspec

from shoal.client.manifest import write_private
from shoal.deploy.local import cluster as local
from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.local.ports import Ports
from shoal.deploy.settings import settings_for
from shoal.windows.settings import Member
from tests.support.cluster import Rig, json_lines, rig, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists

MARK = "onlyinmessagetext"


def received(cluster, measure, kind):
    return [node[measure].get(kind, 0) for node in cluster.status()["nodes"]]


def test_every_node_receives_about_its_share():
    nodes, records = 24, chatter(12_000) + bots(3)
    with rig(nodes, clock=START) as cluster:
        for index in range(nodes):
            cluster.request("POST", "/v1/records", body=json_lines(records[index::nodes]).encode(), prefer=index)
        cluster.close_through(END)
        assert cluster.latest()["messages"] == len(records)

        everything = [sum(node["bytes_received"].values()) for node in cluster.status()["nodes"]]
        calls = [sum(node["messages_received"].values()) for node in cluster.status()["nodes"]]
        for counts in (everything, calls, received(cluster, "bytes_received", "ingest")):
            assert min(counts) > 0 and max(counts) < 3 * statistics.mean(counts), counts
        analysis = received(cluster, "bytes_received", "analysis")
        assert min(analysis) > 0 and max(analysis) < sum(analysis) / 4, analysis
        held = Counter()
        for window in cluster.latest()["coverage"]["windows"]:
            held.update(dict.fromkeys(window["holders"], window["records"]))
        assert max(held.values()) < 1.2 * 3 * len(records) / nodes


async def tap(port, frames):
    """Stands between a node and its peers, and keeps every byte that passes in either direction."""

    async def copy(source, target):
        last = b""
        with contextlib.suppress(OSError), contextlib.closing(target):
            while data := await source.read(1 << 20):
                frames.append(last + data)  # a mark may lie across two reads
                last = data[-len(MARK) + 1 :]
                target.write(data)

    async def relay(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            their_reader, their_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy(reader, their_writer), copy(their_reader, writer))

    return await asyncio.start_server(relay, "127.0.0.1", 0)


def analyse_while_tapped(directory, frames):
    records = [record | {"text": f"{record['text']} {MARK}{index}"} for index, record in enumerate(chatter(2000))]
    with local.running(directory, None, {}) as running:
        cluster = Rig(running)
        cluster.save(records + bots(2))
        assert any(MARK.encode() in frame for frame in frames), "the tap should see text on its way to be saved"
        cluster.close_through(END)
        cluster.latest()
        wait_for(lambda: cluster.status()["healthy"], "every copy to be in place")

        frames.clear()
        before = {kind: sum(received(cluster, "bytes_received", kind)) for kind in ("ingest", "sealing", "analysis")}
        assert member_lists(cluster.query(START, END - 1)) == [bot_names(0), bot_names(1)]
        moved = {kind: sum(received(cluster, "bytes_received", kind)) - count for kind, count in before.items()}
        assert sum(map(len, frames)) >= moved["analysis"] > 0
        assert not any(MARK.encode() in frame for frame in frames)
        assert moved["ingest"] == 0 and moved["sealing"] < len(records), "nor do compressed windows move"


async def test_the_analysis_carries_no_message_text(tmp_path):
    layout, frames = LocalFolder(tmp_path), []
    with Ports() as ports:
        configs = layout.create(ports.take_free(5), settings_for(5, clock=START))
    async with contextlib.AsyncExitStack() as stack:
        taps = [await stack.enter_async_context(await tap(config.port, frames)) for config in configs]
        urls = [f"http://127.0.0.1:{each.sockets[0].getsockname()[1]}" for each in taps]
        founders = [Member(config.name, url) for config, url in zip(configs, urls, strict=True)]
        for config in configs:
            write_private(layout.config_file(config.name), msgspec.structs.replace(config, founders=founders))
        await asyncio.to_thread(analyse_while_tapped, tmp_path, frames)
