"""An evaluator whose result shows which model a site has received."""


def evaluate(model, context):
    return {"first": float(model["weight"][0])}
