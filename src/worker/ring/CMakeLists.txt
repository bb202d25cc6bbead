neap_add_layer(worker_ring USES neap_worker)
