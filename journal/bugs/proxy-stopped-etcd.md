# A web proxy in the environment stopped etcd

A model that tested Shoal's assumptions about its machines set `https_proxy`. etcd sent its peers' traffic and its calls to itself there, and the cluster never started.

etcd now inherits no such variable. It does keep `ETCD_UNSUPPORTED_ARCH`, which some of its builds need on arm64.

`test_etcd_gets_no_proxy_and_no_flags_from_the_environment` shows it.
