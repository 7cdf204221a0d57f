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
	// For a conditional write.
	Expected map[string]any `json:"expected,omitempty"`
	// The kind "group" has steps on the rows of one atomic key prefix, which Item tells apart.
	Steps []rowOperation `json:"steps,omitempty"`
	Item  int            `json:"item,omitempty"`
}

// groupState has the rows of one key by Item. A table without atomic key columns uses only the first.
type groupState [4]rowState

// applyWrite returns the result that the write must have in state, and the next state.
func applyWrite(state rowState, write *rowOperation) (string, rowState) {
	for index, name := range columnNames {
		if value, isGiven := write.Expected[name]; isGiven && value != state.cells[index] {
			return "CONDITION_FAILED", state
		}
	}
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

// stepRow applies the steps of an operation at one instant. A rejected one undoes all of them.
func stepRow(previous, input, _ any) (bool, any) {
	state, operation := previous.(groupState), input.(*rowOperation)
	steps := operation.Steps
	if operation.Kind != "group" {
		steps = []rowOperation{*operation}
	}
	for index := range steps {
		step := &steps[index]
		if step.Kind == "read" {
			readState := rowState{}
			if step.State != nil {
				readState = rowState{exists: true, cells: *step.State}
			}
			if state[step.Item] != readState {
				return false, previous
			}
			continue
		}
		var result string
		result, state[step.Item] = applyWrite(state[step.Item], step)
		if result != "applied" {
			return step.Result == result || step.Result == "unknown", previous
		}
	}
	for _, step := range steps {
		if step.Kind != "read" && step.Result != "applied" && step.Result != "unknown" {
			return false, previous
		}
	}
	return true, state
}

var rowModel = porcupine.Model{Init: func() any { return groupState{} }, Step: stepRow}
