"""The accounting of differential privacy, for the authority and for reports."""
