"""Runs the Flower app of client_app.py. `python trainer.py` writes the initial model."""

import numpy as np
from client_app import app
from flwr.app import ArrayRecord

from secagg.adapters.flower import create_evaluator, create_trainer, save_arrays

train = create_trainer(app, run_config={"local-epochs": 5})
evaluate = create_evaluator(app)

if __name__ == "__main__":
    save_arrays(ArrayRecord([np.zeros(3, np.float32)]), "model.safetensors")
