"""What a cluster on real machines needs: folders, certificates and etcd members."""
