"""Runs the Flower client of client.py. `python trainer.py` writes the initial model."""

from client import LogisticClient

from secagg.adapters.flower import create_evaluator, create_trainer, save_model

client = LogisticClient()
train = create_trainer(client, config={"local_epochs": 5})
evaluate = create_evaluator(client)

if __name__ == "__main__":
    save_model(client, "model.safetensors")
