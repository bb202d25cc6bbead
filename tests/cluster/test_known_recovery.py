"""Open bugs of recovery, restore, placement and membership."""
