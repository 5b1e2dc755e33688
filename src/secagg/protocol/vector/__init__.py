"""From a site's update through the masked sum to the next model."""
