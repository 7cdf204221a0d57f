package main

import "github.com/anishathalye/porcupine"

// rowState is comparable with ==. Each cell is nil, a float64 or a string, as JSON decodes it.
// The workload's integers stay below 2^53, so a float64 holds them exactly.
type rowState struct {
	exists bool
	cells  [3]any
}

var columnNames = [3]string{"number", "text", "counter"}

const counterIndex = 2

// rowOperation is one call's part for one key, with its result.
type rowOperation struct {
	Kind   string         `json:"kind"`
	Start  int64          `json:"start"`
	End    int64          `json:"end"`
	Values map[string]any `json:"values,omitempty"`
	// For a write: "applied", "unknown" or the name of a RowErrorCode.
	Result string `json:"result,omitempty"`
	// For a read: the cells, or nil if there was no row.
	State *[3]any `json:"state,omitempty"`
}

// applyWrite returns the result that the write must have in state, and the next state.
func applyWrite(state rowState, write *rowOperation) (string, rowState) {
	switch {
	case write.Kind == "insert" && state.exists:
		return "KEY_EXISTS", state
	case write.Kind != "insert" && write.Kind != "upsert" && !state.exists:
		return "KEY_NOT_FOUND", state
	case write.Kind == "delete":
		return "applied", rowState{}
	case write.Kind == "increment":
		addend := write.Values[columnNames[counterIndex]].(float64)
		state.cells[counterIndex] = state.cells[counterIndex].(float64) + addend
		return "applied", state
	}
	if !state.exists {
		state = rowState{exists: true, cells: [3]any{nil, nil, 0.0}}
	}
	for index, name := range columnNames {
		if value, isGiven := write.Values[name]; isGiven {
			state.cells[index] = value
		}
	}
	return "applied", state
}

func stepRow(previous, input, _ any) (bool, any) {
	state, operation := previous.(rowState), input.(*rowOperation)
	if operation.Kind == "read" {
		if operation.State == nil {
			return !state.exists, state
		}
		return state == rowState{exists: true, cells: *operation.State}, state
	}
	result, nextState := applyWrite(state, operation)
	return operation.Result == result || operation.Result == "unknown", nextState
}

var rowModel = porcupine.Model{Init: func() any { return rowState{} }, Step: stepRow}
