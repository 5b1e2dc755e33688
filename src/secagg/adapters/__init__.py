"""Trainers from the models and clients of other frameworks. Importing this package needs none."""
