neap_add_layer(execution SUBDIRECTORIES checking checkpoints frames lineage sampling USES neap_program)
