"""The site's connection to the nodes, and the rates of its link. All jobs share them."""
