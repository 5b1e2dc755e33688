"""Creation of a federation directory, enrollment of its members, and local runs of its nodes."""
