// Command linearizability reads one key's history per line of standard input, and prints one
// result per key.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

type keyHistory struct {
	Key        int64          `json:"key"`
	Operations []rowOperation `json:"operations"`
}

type keyResult struct {
	Key     int64                 `json:"key"`
	Result  porcupine.CheckResult `json:"result"`
	Message string                `json:"message,omitempty"`
}

// describeFailure names the first operation to end that the longest linearization leaves out.
func describeFailure(history keyHistory, info porcupine.LinearizationInfo) string {
	var longest []int
	for _, linearization := range info.PartialLinearizations()[0] {
		if len(linearization) > len(longest) {
			longest = linearization
		}
	}
	state := rowModel.Init()
	isLinearized := map[int]bool{}
	for _, index := range longest {
		isLinearized[index] = true
		_, state = stepRow(state, &history.Operations[index], nil)
	}
	var first *rowOperation
	for index := range history.Operations {
		operation := &history.Operations[index]
		if !isLinearized[index] && (first == nil || operation.End < first.End) {
			first = operation
		}
	}
	text, _ := json.Marshal(first)
	return fmt.Sprintf("not linearizable: in state %v, no order allows %s", state, text)
}

func checkKey(history keyHistory, timeout time.Duration) keyResult {
	operations := make([]porcupine.Operation, len(history.Operations))
	for index := range history.Operations {
		operation := &history.Operations[index]
		operations[index] = porcupine.Operation{
			Input: operation, Call: operation.Start, Return: operation.End,
		}
	}
	result := keyResult{Key: history.Key}
	result.Result = porcupine.CheckOperationsTimeout(rowModel, operations, timeout)
	switch result.Result {
	case porcupine.Unknown:
		result.Message = fmt.Sprintf("the search of %d operations timed out after %v",
			len(operations), timeout)
	case porcupine.Illegal:
		_, info := porcupine.CheckOperationsVerbose(rowModel, operations, timeout)
		result.Message = describeFailure(history, info)
	}
	return result
}

func main() {
	timeout := flag.Duration("timeout", time.Minute, "limit of the search for one key")
	flag.Parse()
	decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for decoder.More() {
		var history keyHistory
		if err := decoder.Decode(&history); err != nil {
			log.Fatal(err)
		}
		if err := encoder.Encode(checkKey(history, *timeout)); err != nil {
			log.Fatal(err)
		}
	}
}
