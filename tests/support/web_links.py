"""Random links in the spellings that browsers take, and the markup and sentences that people put around them."""

import ada_url

SCHEMES = ["https://", "http://", "HTTPS://", "https:///", "https:\\\\", "https://ann:pw@", "https://www."]
NAMES = [
    "shop",
    "sh0p",
    "Gift-Box",
    "bücher",
    "straße",
    "strasse",
    "當選",
    "пример",
    "ѕhop",
    "sho%70",
    "ｓｈｏｐ",
    "한글",
]
ENDINGS = [".example", ".example", "。example", ".co.example", ".xn--80akhbyknj4f"]
PATHS = [
    "",
    "",
    "/?a=1",
    "/Rw1",
    "/Rwl",
    "\\Rw1",
    "/a/../Rw1",
    ":443/Rw1",
    "./Rw1",
    "/Rw1?utm=x",
    "/Rw1#top",
    "/Up_(film)",
]
MARKUP = """{} {} <{}> <{}|here> ({}) [{}] _{}_ __{}__ **{}** ~~{}~~ `{}` ||{}|| "{}" «{}» 「{}」 （{}） [url]{}[/url]
[url={}]here[/url] [here]({}) [https://label.test/a?b=c]({}) [https://label.test]({}) https://other.test/a,{}
{},https://other.test/a""".split()  # noqa: SIM905
BEFORE = ["", "see ", "see:", "访问", "여기", "ดูที่", "👉"]
AFTER = ["", " now", ".", "!", ", and", "에서", "，QQ123", "。快来", "を見て", "（来自朋友）", "👈", "…ok"]


def some_link(rng):
    """As it is typed; and the site and the page that the library says it opens."""
    typed = "".join(map(rng.choice, (SCHEMES, NAMES, ENDINGS, PATHS)))
    opened = ada_url.URL(typed)
    site = ada_url.idna_to_unicode(opened.hostname).removeprefix("www.").removesuffix(".")
    return opened.href.rstrip("/") if rng.random() < 0.2 else typed, site, site + opened.pathname.rstrip("/")


def wrapped(rng, link):
    return rng.choice(BEFORE) + rng.choice(MARKUP).format(link) + rng.choice(AFTER)
