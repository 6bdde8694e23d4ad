"""What a cluster needs to run: folders, certificates and etcd members."""
