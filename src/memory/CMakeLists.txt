neap_add_layer(memory USES neap_replication neap_task)
